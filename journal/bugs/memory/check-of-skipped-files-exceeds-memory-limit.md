# The check of a replacement's skipped files exceeded the memory limit

**Found by** an independent tester of the clients (a model).

**Symptom.** `add-files DIRECTORY --remove` after a compaction of 30 million rows took 430 MiB on a node with 256 MiB.

**Cause.** The [check](../replacing-files/add-files-remove-drops-identical-rewritten-file.md) held a key of every added row.

**Fix.** It compares the keys in [partitions](../replacing-files/replacement-time-is-quadratic.md), whose size follows from the memory for writes.

**Cost.** The keys of a large replacement go through the store. The bound is for each call: concurrent replacements share no budget for their partitions.

**Test.** `keys_of_skipped_files_that_exceed_the_memory_go_to_the_store` in `vlake-table`.
