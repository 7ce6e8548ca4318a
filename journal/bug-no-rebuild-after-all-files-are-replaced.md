# A table of constant size was never retrained

- **Found by** an independent reviewer of the indexer (a model).
- **Symptom.** After all files were replaced by rows of another embedding model, a search scanned ten times the rows that it needed after a rebuild.
- **Cause.** Drift and imbalance were checked only once the row count had grown by a fifth, and removed files lower that count.
- **Fix.** They are also checked once the rows that the generation has added reach a fifth of the trained rows, or of the table if it has shrunk.
- **Test.** `drift_starts_a_rebuild_of_a_table_of_constant_size`.
