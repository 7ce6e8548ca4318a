# A source that stalls during a registration blocks large appends (open)

**Found by** an independent tester of the fixes to backups (a model). While a source did not answer, an append of 2 MB to another table waited too.

**Cause.** A registration validates 32 files at once. Each reserves its memory before its reads, and together they can hold all the memory for writes.

**No fix was tried.** The [share of a backup](bug-stalled-backup-blocks-appends.md) is a quarter of that memory, and the validation of one file can need all of it.

**Test.** `stalled_registration_leaves_half_of_the_memory_for_writes`, which is expected to fail.
