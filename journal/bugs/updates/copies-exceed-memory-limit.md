# Repeated updates of rows from many files exceeded the memory limit

**Found by** an independent tester (a model). It was a regression of [the record of a copy's sources](updated-row-outlives-its-file.md), and never released.

**Symptom.** 1,000 updates of one row in each of 2,000 registered files took a node with a limit of 512 MiB to 672 MiB. After a restart, 8 exact searches took it to 1,766 MiB.

**Cause.** The record of each update's copy had a bitmap for each source, and a table keeps the records of all its files. A bitmap of one row takes several allocations.
The cache counts a record as twice its stored size, and each read of a page of records cloned all their bitmaps.

**Fix.** `registered_sources` is one shared byte string, which only an update, a purge and a removal decode, one file at a time. It lists ranges of rows as differences, and stores equal consecutive ones once.
So the cache's estimate holds, and a clone allocates nothing.
In one run of the same case on a development build, the peak was 417 MiB during the updates, and 289 MiB for the reads after a restart.

| Option | Why not |
| --- | --- |
| Count the bitmaps in the cache | The tail of the state and the clones of reads are outside the cache. |
| Drop the record once all rows of the copy are deleted | Records are immutable, and retained snapshots share them. |
| Store the sources in an object of their own | It adds a store request to each update. |

**Cost.** Irregular sources still take about 4 bytes each in each record. Scattered rows of a compaction's output take about 4 bytes each, where a bitmap took up to 2.

**Tests.** `test_log_entry_of_a_repeated_update_is_small_for_many_source_files` in `python/tests/test_updated_copies.py`, and the unit tests of `registered_sources.rs`.
