# A purge during a backup blocked the appends to all tables

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** On a node of 512 MiB, an append of 1 MB had no answer until the backup had ended. Without a backup, a purge of large files delayed it by 10 s.

**Cause.** A backup reserved a quarter of the memory for writes for its whole run. The purge asked for more than the rest, and the queue is first come, first served.
A purge also queued eight files at once, which could take all of that memory.

**Fix.** A backup reserves memory for each object while it reads it. A purge takes at most half of the memory, and [streams](purge-refuses-accepted-file.md) a file
that does not fit.

**Cost.** A purge copies fewer files at once on a small node.

**Tests.** `backup_that_waits_for_its_destination_holds_only_the_memory_of_its_objects` in `vlake-node`. No test covers the purge's share.
