# Thousands of idle tables exceeded the memory limit

- **Found by** an independent tester (a model).
- **Symptom.** 7,000 tables of 50 rows took a node of 512 MiB to 578 MiB, and to 865 MiB at its next start, before any request. 3,000 empty tables took a node of 128 MiB from 50 to 197 MiB.
- **Cause.** Each table kept about 60 KB on every node, in no budget, and most of that was the futures of sleeping tasks. At a start, the poll and the GC round of each table ran at once, with about 100 KB each.
- **Fix.** An idle table [is smaller, and is budgeted](../../open-tables.md). A node starts 32 polls and 32 GC rounds at a time. A creation gets 413 if the smallest node has no memory for the table.
- **Cost.** The number of tables has a limit, which grows with `--memory-limit`. After a start, the last of many tables gets its first GC round later.
- **Tests.** `background_work_opens_few_tables_at_once_and_stalled_tables_block_no_other_one` in `vlake-catalog`, `creation_above_the_limit_of_tables_is_refused_until_one_is_dropped` in `vlake-node`,
  and `test_idle_tables_stay_within_the_memory_limit`, which now expects that refusal and also covers the start.
