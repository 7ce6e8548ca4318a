# A rerun of `ingest` beside a resumption with the key committed each row twice

**Found by** an independent tester (a model).

**Symptom.** A scheduler repeated a stopped `ingest`. While that run validated its input, an operator finished the load with the printed key. Both exited with 0, and the table had 4,000 rows for 2,000.

**Cause.** Only a command without a key left a record of its finished load, so the rerun found neither an open load nor a record.

**Fix.** A load with a key leaves a record too, in a list of its own. It counts only for commands that began before that load finished, and `Begin` checks it in `apply`.

**Test.** `run_that_overlaps_a_resumption_with_a_key_commits_no_row`.

**Rejected.** Sending a `client_id` with the key would refuse later runs on other machines for a day, and count keyed loads towards the limit whose remedy is a key.

**Cost.** One list in format 5, of up to 1,024 records and 1,000,000 fingerprints. A record that leaves it during one command's validation is missed.
