# A purge of large pages delayed the appends to other tables

**Found by** an independent tester of the fixes to backups (a model). It is a regression of [the fix for a purge's memory](../memory/purge-exceeds-memory-limit.md).

**Symptom.** On a node of 512 MiB, each append of 2 MB waited for the copy of a whole file, up to 4.5 s.

**Cause.** The copy reserved up to all the memory for writes for its decompressed pages.

**Fix.** Those pages raise the reservation to at most three quarters of that memory.

**Cost.** Beside such a copy, writes can take another quarter of that memory, about 5% of the node's limit. A write that needs more still waits.

**Test.** `copy_of_large_pages_leaves_memory_for_other_writes` in `vlake-table`.
