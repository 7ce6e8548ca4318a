# Uncovered copies displaced indexed near-duplicates

- **Found by** an independent tester of the core's fixes (a model). 081f52b and f488cb4 have it too.
- **Symptom.** Under `dot`, 10 indexed rows differed from the query by 1e-6 to 1e-4, relatively, and 10 copies of a near-duplicate were appended. Recall@10 was 0.6 to 0.7
  until a delta covered them.
- **Cause.** [The check for copies](uncovered-copies-displace-indexed-copies.md) needed equal estimates, but rows with almost equal codes share their error too.
- **Fix.** `list_unresolved_rows` also estimates the loss as if all candidates shared one error: it pairs the j-th last indexed result with the j-th excluded uncovered row,
  and the reverse. That needs no threshold for which rows are near-duplicates. The uncovered scan extends by the results' error whenever two of them can lie beyond the k-th distance.
- **Cost.** A search also rescores if, by chance, at least two indexed and two uncovered rows lie within about a deviation of each other at the k-th distance.
  Searches without uncovered rows read nothing more.
- **Limit.** One indexed row alone is not rescored, as for [any near tie](appended-near-duplicates-hide-indexed-row.md).
- **Tests.** `indexed_near_duplicates_are_ordered_against_uncovered_copies` in `vlake-node` has 0.54 without the fix, and at least 0.997 under `dot` with it.
  `python/tests/test_recall.py` has the tester's case.
