# An update of rows in many small files got 413, or read them one at a time

**Found by** three independent testers (models).

**Symptom.** An update of 1,000 rows in 1,000 files got 413 on a node of any size. With 300 files it succeeded, but read them in series, and held the node's whole background memory meanwhile.

**Cause.** A batch holds the values of up to 1,024 files, and the account of each kept the reservation of its page buffers. The batch failed, and started again with four times the memory and one file at a time.

**Fix.** `StoredRows::read` returns what its values do not need. `release_unused` could drop only whole reservations, which would have kept 4 MiB for a file with 200 KiB of values, so it now shrinks them. A batch that
exceeds all memory is halved, down to one row.

**Cost.** None is known. With the latency of S3, 300 rows in 300 files took 3.2 s in one update, and 4.6 s in six updates of 50.

**Test.** `update_of_rows_in_many_files_reads_them_concurrently_in_little_memory`. No test reaches the halving.
