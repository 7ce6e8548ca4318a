# A backup destination that stopped answering blocked the appends to all tables

**Found by** an independent tester of the operator's tools (a model). 081f52b has it too.

**Symptom.** A node of 512 MiB backed up to a paused MinIO, and got a JSON append of 33 MB. An append of 2 MB to another table then had no answer for 91 s.

**Cause.** The backup holds up to a quarter of the memory for writes while it waits for its destination. The large append asked for more than the rest,
and the queue is first come, first served. An [earlier fix](../purge/purge-during-backup-blocks-appends.md) had only shortened the time of a working backup.

**Fix.** The budget knows the backup's share. A request that needs a part of it waits for that part first, outside the queue. That covers every user of the budget.

**Cost.** A backup no longer uses the share for small requests. A smaller request can overtake one that needs over three quarters of the memory, until that has its part.

**Second fix.** Such a large request still waited for the destination. Now the copies in progress are cancelled during a stall and then repeated, with the cost and the
limit that this has [in a registration](../lake-tables/stalled-source-blocks-appends.md).

**Tests.** `request_that_needs_the_memory_of_a_stalled_backup_blocks_no_smaller_one` and `backup_holds_no_memory_while_its_destination_stalls_and_resumes` in `vlake-node`.
