# An `ingest` that was killed during its last call repeated its rows on another machine (open for a changed input)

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

**What is open.** A finished load is recognized by its whole input, for 24 hours. A command with other files or another `--batch-size` is a new load, on any machine.
Ending that would take the fingerprints of every finished load in the state, and would refuse any overlapping input from another machine.

**Tests.** `test_ingest_that_is_killed_in_its_last_call_adds_each_row_once` and `finished_input_is_refused_for_another_client_until_the_keys_expire` pass.
`test_ingest_that_is_killed_in_its_last_call_repeats_no_row_beside_a_new_file` is an expected failure.
