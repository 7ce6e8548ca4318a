# A search of all columns panicked if an append added a column

**Found by** an independent tester (a model).

**Symptom.** A search with `["*"]` that overlapped the first append of a new column got 500, if all earlier columns were attributes.

**Cause.** The search began on the cached snapshot, and so kept the attributes of its candidates. It then expanded `*` on the fresh snapshot, and formatted the new column as an attribute.

**Fix.** `add_columns` uses the candidates' attributes only if they are all requested columns of the reported snapshot. Otherwise it reads the data files.

**Tests.** `search_of_all_columns_on_a_stale_head_returns_a_new_column` in `crates/vlake-query/tests/engine/snapshots.rs`.

**Cost.** One more expansion of `*` for each such search.
