# With one purge in each retention period, none ended

**Found by** an independent tester of backups and purges (a model).

**Symptom.** The first `vlake purge --wait` still waited after eight periods.

**Cause.** The state had one purge, and a request replaced it. So no sweep was recorded, no cache was evicted, and the wait followed the latest request.

**Fix.** The state keeps the earlier purges that are ahead of the latest. A generation or a sweep advances all that it serves. The status has
`completed_snapshot`, which the waits of the node, the command and the Python client compare with their own snapshot.

**Cost.** A field in format version 3. A program that polls for the phase `done` still follows the latest purge.

**Tests.** `purge_ends_while_further_purges_are_requested` in `vlake-node`.
