# A slow backup of a busy table never ended

**Found by** a model that read the journal for admitted limits.

**Symptom.** If garbage collection deleted an index object before the backup had copied it, the round started again. After 16 rounds the backup failed.

**Cause.** Nothing kept the objects of the snapshots that were being copied.

**Fix.** The backup holds a lease. Snapshots expire as before, but GC sweeps as if the lease's snapshot were the oldest. GC lists the leases after it has read the
watermark, and the backup reads its head after it has put the lease, so no round misses a lease that concerns it.

**Cost.** One more listing in each GC round. Garbage, and so the end of a purge, waits for a running backup, and for 40 s and a round after one has crashed.

**Tests.** `backup_that_takes_many_retentions_of_a_busy_table_ends` in `vlake-node`.
