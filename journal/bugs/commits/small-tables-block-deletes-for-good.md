# Tombstones of small tables blocked all deletes for good

- **Found by** an independent tester of limits (a model).
- **Symptom.** After one upsert into each of 198 small tables, every delete and upsert of the cluster got 429, also after a restart. One table without rows could do the same.
- **Cause.** The limit is on the sum over all tables, but tombstones retire only through a generation. The rule for a first build ignored that limit, and a table
  without rows never got a build. Only tables with half the tombstones of the largest one reacted, so a table that could not retire its own also kept the others from it.
- **Fix.** `Catalog::should_retire_tombstones` begins both folds and first builds, also on a table without rows. From half of the limit on, it holds for all tables but
  the smallest, which together have less than an eighth of the limit.
- **Cost.** Under that pressure a small table gets a generation that its searches would not need.
- **Test.** `tombstones_of_tables_without_an_index_retire_before_their_limit`.
