# Index searches that returned attributes of tens of kilobytes exceeded the memory limit

- **Found by** an independent tester of searches (a model).
- **Symptom.** With an attribute of 60 kB, 100 clients with k = 100 took a node of 256 MiB to 540 MiB, and to 273 MiB in a later reproduction. 48 clients with k = 5 took one of 128 MiB to 211 MiB.
- **Cause.** Long attributes make segments large, so a round on sections that are not resident has many batches. Each returned its own best `k` rows with all their attributes, and the round kept
  them until its last batch had ended. The request had [reserved](attribute-columns-exceed-memory-limit.md) only three times `k` rows.
- **Fix.** The round merges and prunes the candidates after each batch, by the rule that it applied at its end. The two reproductions now peak at 175 and 107 MiB.
- **Cost.** One sort of the candidates for each batch.
- **Limit.** By the code, rows that tie with the k-th stay candidates with their attributes, and nothing is reserved for those.
- **Test.** `cold_search_that_returns_attributes_of_rows_with_long_values_stays_within_the_limit` in `vlake` peaks at 129 MiB without the fix and 75 MiB with it.
