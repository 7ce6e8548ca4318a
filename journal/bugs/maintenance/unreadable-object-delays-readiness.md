# One unreadable object delayed a query node's readiness by minutes (open)

**Found by** independent testers (models): a minute for a log entry with an I/O error, and about 110 s for a hung data file that was not indexed.

**Cause.** A starting node tried each table for 45 s, because it could not tell a broken table from an outage of the store, or from a large head that loads slowly. It awaited the uncovered files for as long as their reads lasted.

**Fix.** Each of those steps has the inactivity timeout of a call. After a failure, the node reads a path outside all tables. It skips a table whose attempts have failed for 3 s while that read succeeded.
An outage, and a head that progresses until its own timeout, keep the 45 s. A shorter timeout for all was rejected, because a node would take over the shards of a large healthy table cold.

| Object, in simulated time | Error | Status 503 | Hang |
| --- | --- | --- | --- |
| First log entry | 45 s, now 3 s | 63 s, now 20 s | 59 s, now 18 s |
| Second log entry | 46 s, now 4 s | 57 s, now 11 s | 58 s, now 11 s |
| Uncovered data file | None | 15 s, now 6 s | No end was seen, now 6 s |

The earlier figures are from a build in which only the skipping and the timeout of the files were switched off.

**Cost.** A node is ready without a table whose objects alone fail for a few seconds, and opens it in the background.

**Limits.** The loads of shards and deltas report to no timer, so a hung index object still delays the node until their retries end.

**Tests.** `object_that_fails_or_hangs_delays_readiness_by_seconds` and `node_is_not_ready_while_the_store_fails_all_reads` in `vlake-node`.

A second tester measured 37 to 47 s on MinIO if the log's objects hang, against 4 s without the fault and over 60 s before the fix. By reading, each lister of the tables waits in `run_if_due`, and repeats the failed poll. That case has no test.
