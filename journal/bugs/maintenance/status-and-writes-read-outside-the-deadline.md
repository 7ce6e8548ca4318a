# A table's status and a write read the store outside their deadline

**Found by** an independent tester of histories (a model), as a lead. One status took 9.1 s during a stall of the disk.

**Cause.** The status read a rebuild's progress report without a deadline. A write whose body takes over 2 ms to arrive reads the head twice,
to notice a drop, before its own deadline begins.

**Fix.** The read of the report ends with the call's deadline, and the status then shows a rebuild that has just begun.

**Open.** Each of a write's two reads has a deadline of its own, so on a slow store the write can take over 3 s. No fix was tried.

**Tests.** `status_does_not_wait_for_a_stalled_progress_report`. A write of up to 256 KiB now [skips its third read](../../append-request-chain.md), so `write_with_a_slow_body_ends_within_one_deadline` passes.
`large_write_with_a_slow_body_ends_within_one_deadline` is an expected failure.
