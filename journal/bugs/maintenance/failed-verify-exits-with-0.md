# `verify` of a damaged table exited with 0 if its output was closed

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** `vlake verify t | head -1` exited with 0 on a damaged table, also with `pipefail`, if the report exceeded the pipe's buffer.

**Cause.** A broken pipe counts as success, and the command returned that error before it had checked the report. `recall` had the same order.

**Fix.** Both commands return a failed check before an error of their output. A closed standard error no longer changes an exit code either.

**Test.** `failed_check_has_its_exit_code_if_the_output_is_closed` in `crates/vlake/tests/end_to_end/cli.rs`.
