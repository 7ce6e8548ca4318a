# A purge exceeded the memory limit on a file with compressed text columns (open)

**Found by** an independent tester of the operator's tools (a model). 081f52b has it too.

**Symptom.** The purge of a DuckDB export of 2 MiB, with 100,000 rows and 12 text columns, took a node of 512 MiB to 752 MiB.

**Cause.** The copy holds one decompressed page and the dictionary of every column at once. It reserved memory by the file's stored size.

**Fix.** The purge reads the page headers of each large row group, and reserves what they need. A column chunk whose open pages take over twice its
stored size is first compressed again in memory, in pages of 64 KiB, one chunk at a time. The same case now peaks at 256 MiB.

**Cost.** Such a chunk is decoded twice. A streamed file takes one more request for each page, and a file with large pages is fetched twice.

**Pages that do not compress** were still held for all columns at once: 18 such pages of 8 MB took a node of 128 MiB to 205 MiB. A refusal would break the promise that any node can purge the file, and a copy
column by column needs to spill its output. So if a row group needs more than the node's memory for writes, its large chunks are recoded in 2 to 32 *windows* of rows, the fewest that fit.
Each window reads those chunks again from their start, so such a row group is read up to 32 times. A row group that fits is read as before. That case now peaks at 99 MiB.

**Open.** The limit on the windows keeps the time linear. So a row group of over 32 times the memory for writes can still exceed the limit, as can a single huge page, and the repair of a large file index, which is encoded in memory. Those have no test.

**Tests.** `test_purge_of_large_compressed_pages_stays_within_the_memory_limit` in `python/tests/test_purge.py`, which peaks at 95 MiB in place of 211 MiB.
`test_purge_of_large_incompressible_pages_stays_within_the_memory_limit` and `test_purge_in_windows_keeps_the_nulls_and_lists_of_each_row_group` cover the windows.
