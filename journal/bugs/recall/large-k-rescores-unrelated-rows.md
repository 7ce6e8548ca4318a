# Searches with a large `k` read the data files and got 429

- **Found by** an independent tester of the recall fixes (a model). It was a regression from [this fix](appended-near-duplicates-hide-indexed-row.md), and in no release.
- **Symptom.** A table had 200,000 rows, of which 10% were near-duplicates. With S3's latency and 16 clients, 200 searches with `k=1000` made 5,467 store reads instead of 97,
  and 155 of them got 429. Copies and ordinary uncovered rows caused such reads too.
- **Cause.** Any five precise rows within one deviation of the k-th distance counted as near-duplicates. The density of unrelated rows there grows with `k`.
- **Fix.** Such a group needs `k / 2` rows, and at least five. Searches with a `k` up to 10 are unchanged.
- **Cost.** For a larger `k`, a smaller group at the k-th distance is ordered by its estimates, as it was before that fix.
- **Test.** `unrelated_precise_rows_cause_no_rescoring_for_a_large_k` in `vlake-node`.
