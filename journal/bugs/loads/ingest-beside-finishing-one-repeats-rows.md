# An `ingest` that started while the same one was committing added all rows again

**Found by** an independent tester (a model).

**Symptom.** The second command started when the first had committed 95% of 300,000 rows. The first finished during the second's validation, and the table had 600,000 rows in 15 of 15 trials.

**Cause.** A finished load of the same machine was taken for an earlier command that had reported its result, whenever it had finished.

**Fix.** `ingest` sends the snapshot from before its validation. A load with its digest that has finished after that snapshot counts as its own, so it reports success and commits nothing. One that only shares a file refuses it.

**Test.** `overlapping_runs_without_a_key_commit_each_row_once`, whose third client opens its load late, and `run_is_refused_if_a_load_of_one_of_its_files_has_finished_since_its_start`.

**Cost.** None in time. An `ingest` now also fails if its table is dropped and created again during the validation.
