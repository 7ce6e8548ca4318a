# A table of constant size was never retrained

- **Found by** an independent reviewer of the indexer (a model).
- **Symptom.** After all files were replaced by rows of another embedding model, a search scanned ten times the rows that it needed after a rebuild.
- **Cause.** Drift and imbalance were checked only once the row count had grown by a fifth, and removed files lower that count.
- **Fix.** Growth is also measured as the added rows over the trained rows that are still in the index. That covers a table that was emptied by deletes too.
- **Failed attempt.** Using that measure only to begin the check for drift gave one rebuild after a fifth of the files, and none afterwards. Searches still scanned five times the rows.
- **Cost.** A table of constant size is rebuilt whenever half of its rows have been replaced, also by upserts.
- **Test.** `drift_starts_a_rebuild_of_a_table_of_constant_size`.
