# A source that stalls during a registration blocks large appends

**Found by** an independent tester of the fixes to backups (a model). While a source did not answer, an append of 2 MB to another table waited too.

**Cause.** A registration validates 32 files at once. Each reserves its memory before its reads, and together they can hold all the memory for writes.

**Fix.** While a validation reads a source, or a request waits for memory, `StallMonitor` reads one byte of the file each second. If that takes over a second, it cancels the
validation, which frees its memory and its request permits. The file is validated again once the store has answered.

**Rejected:** the [share of a backup](../backup/stalled-backup-blocks-appends.md). It is a quarter of that memory, and the validation of one file can need all of it.

**Cost.** One small read a second for each such file, and a stall discards the work on the files in progress. An append still waits for the first 2 s of a stall. The timeout
doubles with each stall of a call, so that the call ends on a slow store, and later stalls are noticed later.

**Second fix.** A source that answered reads of one byte, but no larger ones, was not noticed. The monitor now also cancels all work of the call once a transfer has been [silent](../../inactivity-timeout.md) for 3 s.
Cancelling only that file was tried first: the next file then took its memory, and stalled too. A backup does so only while a request waits for memory.
It repeats one stalled read, without the work's memory, and starts the work again once that has ended. Only the work itself can repeat an upload, so a backup pauses for as long as it has waited, with a
timeout that doubles. That can [still delay](../backup/long-stall-of-uploads-delays-large-appends.md) a large append.
`registration_whose_large_reads_stall_leaves_half_of_the_memory_for_writes` and `backup_whose_uploads_stall_releases_its_memory_and_fails` test that.

**Tests.** `stalled_registration_leaves_half_of_the_memory_for_writes` and `registration_ends_although_every_read_is_slower_than_the_first_probe_timeout`.
