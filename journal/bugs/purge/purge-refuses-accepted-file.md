# A purge refused a file that an append had stored

**Found by** an independent tester of the documented limits (a model).

**Symptom.** A purge got 413 on a smaller node than the appending one, and on an index node that had taken the append itself.

**Cause.** The copy held the whole file besides its buffers.

**Fix.** A file that does not fit is read page by page, on a thread that may block, because the `parquet` crate reads synchronously. Only a single page that
exceeds the memory for writes is still refused.

**Cost.** Such a file takes up to two requests for each page, in sequence, and holds half of the node's memory for writes meanwhile.

**Tests.** `test_file_that_exceeds_the_memory_for_writes_is_purged` in Python.
