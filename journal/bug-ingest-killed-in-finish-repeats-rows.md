# An `ingest` that is killed during its last call repeats its rows on another machine

Status: open. An independent tester (a model) found it. The rerun on the same machine is fixed.

The last commit of a load removes it from the table. If the command is killed between that commit and its exit, the table cannot tell a rerun from a second
run, which must add the rows again. The command keeps a local record of its key during that call, so only a rerun without that record and without
`--idempotency-key` repeats the rows. A key from the start avoids it.

Refusing every keyless run whose input has finished within 24 hours would close the case. It would also refuse the documented second run of a command.

The test is `test_ingest_that_is_killed_in_its_last_call_adds_each_row_once[other_machine]`, an expected failure.
