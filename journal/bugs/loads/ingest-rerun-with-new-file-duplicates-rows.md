# The rerun of a killed `ingest` duplicated rows if a file had arrived

**Found by** an independent tester of the fixes to the clients (a model).

**Symptom.** The rerun of `ingest DIRECTORY` committed all rows again, with exit code 0. Another `--batch-size` did the same.

**Cause.** The record of an unfinished load was found only by the hash of all its batches.

**Fix.** The record also lists its files and batches. A load without `--upsert` or a key is refused if it shares one with a stopped load
that has committed. A complete load removes the records of the loads that it includes.

**Cost.** Such a rerun is refused, not resumed, because a batch's key is its position. Each load reads the table's records.

**Test.** `killed_ingest_is_not_repeated_with_more_files_or_other_batches` in `crates/vlake/tests/end_to_end/loads.rs`.
