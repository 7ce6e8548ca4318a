# A purge ended although a read-only cache disk kept its rows

**Found by** two independent testers (models).

**Symptom.** The file system of `--cache-dir` is read-only during a purge. The purge is `done`, and cache files of the running node hold the erased value, also after the disk has recovered.

**Cause.** The cache forgot a value before it removed the file, and ignored the result. So did the cleanups after a failed write and at the start.

**Fix.** A file is a pending removal from the moment that it leaves the index until its removal has succeeded. `DiskCache::complete_removals` repeats those and syncs the directory, and a node acknowledges
only after that. The cost: a node with a failed disk holds a purge until it recovers or stops.

**Test.** `purge_waits_for_a_cache_disk_that_rejects_removals`.
