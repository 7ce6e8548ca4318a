# A few uncovered near-duplicates displaced indexed copies of the query

- **Found by** an independent tester of histories (a model). 081f52b and f488cb4 have it too.
- **Symptom.** Under `cosine` and `l2`, the index had ten or more copies of the query, and four uncovered rows differed from it by 1e-6 to 1e-5. Recall@10 was 0.60 until a delta covered them.
- **Cause.** The copies' estimate is too high by its [bias](appended-near-duplicates-hide-indexed-row.md), so the uncovered rows came first, and a copy was the k-th result.
  The check for the bias looked only at rows beyond the k-th distance, and the excluded copies tie with it.
- **Fix.** An excluded row that ties counts too, if an uncovered result lies within its error.
- **Cost.** A search for a vector with over `k` copies rescores while one of them is uncovered. Indexed copies alone cost nothing more.
- **Test.** `indexed_copies_are_ordered_against_a_few_uncovered_near_duplicates` in `vlake-node`.
