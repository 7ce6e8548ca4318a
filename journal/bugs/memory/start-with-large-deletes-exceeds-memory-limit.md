# A node that opens many tables after large deletes exceeds its memory limit (open)

- **Found by** the model that [bounded concurrent listings](large-deletes-make-tools-exceed-memory-limit.md).
- **Symptom.** Each of 8 tables had a delete of a million string ids since its last checkpoint, and had retired those tombstones. A new node of 512 MiB peaked at 540 to 610 MiB while it started.
  After 280 further commits to each table, it took 75 MiB.
- **Cause.** A node opens its tables concurrently, and each replay to a head has [its own budget](log-replay-exceeds-memory-limit.md).
- **Why it is open.** No fix was tried. With a shared bound, a table whose read stalls would delay the first writes and searches of other tables, and there was no time to test that.
- **Test.** `opening_of_many_tables_reads_large_deletes_one_at_a_time` in `vlake-catalog`, an expected failure.
