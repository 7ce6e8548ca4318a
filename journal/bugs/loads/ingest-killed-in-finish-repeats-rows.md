# An `ingest` that was killed during its last call repeated its rows on another machine

**Found by** an independent tester (a model).

**Cause.** The last commit of a load removed it from the table. No commit is atomic with the exit of a process, so the table cannot tell the rerun of a command that was killed
after that commit from a second run, which must add the rows again. Only the command's local record can, and the absence of a record counted as proof of a second run.

| Option | Result |
| --- | --- |
| A further call that acknowledges the result | Rejected. The command can be killed during that call too. |
| Refuse every run without a key whose input has finished within 24 hours | Rejected. That refuses the documented second run of a command. |
| Derive the key from the input and the number of the run | Rejected. The key of the first run can expire before that of the second, and a rerun then begins with the first. |
| The table records which state directory had the record | Chosen |

**Fix.** The state directory has a random id. `finish` stores its hash with the input's digest for 24 hours. The absence of a record now counts only in that directory.
Any other gets 409, with the options that say what is meant. A command that cannot write its record uses a random id.

**Cost.** A second run of the same input on another machine needs `--idempotency-key` for 24 hours. The state has one record of three integers for each such load, and at most 100,000. That was not timed.

**Second fix.** That record knew only the whole input, and only for 24 hours. A rerun with more files or another `--batch-size` was a new load, also on the same machine.

- A command without a key now prints its result *before* it finishes its load. Until then the load is in the table, which has no time limit, so every rerun resumes it or is refused.
  A command that has printed its result has succeeded, and its rerun is a second run. Some such boundary must precede the exit, unless every second run is refused.
- A scheduler reads only the exit code, so the two records still cover the last call: the local one without a limit, and the table's for 24 hours.
- All three now have a hash of each file's first row. Unlike the hashes of batches and paths, it depends on neither `--batch-size` nor the host. Before, not even an unfinished
  load was recognized on another host with another `--batch-size`.

| Rejected | Reason |
| --- | --- |
| Keep every finished load without a limit | A job that runs each minute in a new container would fill the state. |
| Look up the first rows in the table | It refuses the rows that another call has added on purpose, and costs a lookup for each file. |

**Cost.** The first row of each file is read once more, which was not timed. The state has 8 bytes for each file of the last 24 hours. The printed snapshot is that of the last rows.

**Tests.** `test_ingest_without_a_key_finishes_its_load_only_after_it_has_printed_its_result`, `test_ingest_that_is_killed_in_its_last_call_repeats_no_row_beside_a_new_file`,
`test_stopped_ingest_is_recognized_at_another_path_with_another_batch_size` and `finished_input_is_refused_for_another_client_until_the_keys_expire`.
