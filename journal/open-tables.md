# The memory of open tables

Every node opens every table, and [thousands of them exceeded its limit](bugs/memory/idle-tables-exceed-memory-limit.md).

## Where the memory was

From `heaptrack` on a node with all roles that started on 500 tables of 50 rows, and from the sizes of the spawned futures:

| Part | KB for each table | Change |
| --- | --- | --- |
| The future of the sleeping GC task | 20.5 | The round is boxed while it runs |
| The list of the newest files | 12.5 | Its first chunk has room for 64 records, which are now pointers |
| The future of the query engine's task | 7.2 | The load is boxed while it runs |
| Handle, head, other tasks and metrics | about 17 | None |
| Cached rows | about 20 | None: the query engine's budget has them |
| At the start, the first probe | about 95 | Paced |

The first guess was the snapshots, which were under a tenth. The allocator also kept much of the start's peak: with 2,000 tables, a node had 317 MiB of anonymous memory before a restart and 415 MiB after it.

After the changes, 3,000 further empty tables add 20 KB each to a node with all roles after its start, 12 KB to an ingest node, and 27 KB to the node that created them.
With 3,687 tables of 50 rows, which is its limit, a node of 512 MiB peaks at 236 MiB, and at 178 MiB after a restart. These are single runs of a dev build.

## Options

| Option | Outcome |
| --- | --- |
| Close idle tables | Not built. Five kinds of task follow each table. A closed one must still acknowledge purges, get its GC rounds and its aged folds, and notice lost announcements. Two handles of one name would split its open writes |
| A semaphore for the openings | Not built. 32 stalled or large tables would stop the GC of all others |
| **A permit that expires after 2 s** | Bounds the memory while the store answers, and starts at least 16 tables a second while it does not |
| **Budget the tables, and refuse a creation above that** | The query engine and the indexer can each give up half of their budget. At 512 MiB that is 3,600 tables, and before a node of that size could not restart with 4,000 |

The first 256 tables take 6 MiB of the memory outside the budgets. Charging them too failed a test whose query engine has 384 KiB, and would change the plans of every small deployment for little gain.

A dropped table keeps its handle, its poll and its GC task. It is budgeted, but does not count against the limit, because nothing could then make room again.
A node that joins with less memory than the others had when they accepted the tables can still exceed its limit.
