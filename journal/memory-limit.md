# Dividing the memory limit

**Problem.** `--memory-limit` must bound the peak resident set of a process that ingests, builds and searches at once.

**Choice.** Each kind of work has its own budget (`MemoryPlan` in `vlake-node`). One shared budget would waste less, but
its queue would make an append wait behind a rebuild. The cost is that a node with all roles and 512 MiB keeps only about
100 MiB for the index, and searches of a larger one are slow without `--cache-dir`.

**Method.** One node with all roles on 20 cores and no disk cache. It ingests 800,000 rows of 64 dimensions with 32
commits in flight and rebuilds; then `wrk` sends each kind of search for 4 s. The peak is `VmHWM`, reset between steps.
The index does not fit, so searches wait for the store and pile up.

| Step | 256 MiB, budgets alone | With the two bounds below | 512 MiB, budgets alone | With the two bounds |
| --- | --- | --- | --- | --- |
| Ingest and rebuild | 160 | 177 | 394 | 415 |
| 1,500 connections, `k` = 10 | **281** | 179 | 475 | 387 |
| 200 connections, `k` = 1,000 | **285** | 157 | **539** | 382 |
| The same with the vector column | **295** | 139 | **520** | 385 |
| 200 connections, `exact`; `rescore` | 239; 236 | 159; 181 | 415; 466 | 384; 413 |
| A delete of 1,000,000 ids | 236 | 194 | 445 | 419 |

The wrong guess was that searches hold little memory. Each one that waits keeps its candidates, and the engine admitted
16,384 of them. Two bounds fixed it: one search in flight for each 2 MiB of the limit, with 429 beyond, and a budget in
which large searches and batches wait for their results' memory. Small searches take no reservation, so they never queue
behind a large one. The two binaries also differ by other commits.

## An audit of everything that grows

Each row is one probe against a node of 256 MiB, as a client, with `VmHWM` as the peak. The runs were single, on a shared machine.

| Probe | Peak before, MiB | Cause | Change |
| --- | --- | --- | --- |
| 2,040 idle connections; after a body of 120 KB each | 74; 93 | 16 and 26 KiB a connection | None |
| 2,040 stalled uploads of 128 KiB | 575 | Bodies up to that size had no reservation, and the limit on connections allowed for nothing else | Bodies above 8 KiB reserve. Searches have their own budget, so uploads cannot fill it |
| 150 batches whose responses are not read | 210 | The reservation ended before the response was sent | A budget for unsent responses, and a TCP user timeout |
| 24 concurrent deletes of a million one-digit ids | 891 | 2 MB of JSON become 24 MB of ids, and then tombstones | A body reserves what is parsed from it; see below |
| 12 million tombstones without an index node | 701 | No budget | See below |
| 400 tables with 66 appends each | 404 | 64 recent snapshots of 10 KB for each table | The tables share one budget |
| A large node sends files of 14 MB to a small query node | 132 | Each waited for its decoding without a reservation | A file that finds no memory is dropped, and read from the store later |

**Tombstones** are part of every node's snapshot, so a node cannot refuse them for itself. Each node announces a limit, a quarter
of its memory for the index and the indexer. Half of the cluster's least limit begins a fold, and the whole refuses deletes.
Paging tombstones out would need no refusal, but puts a read into the check of every result. It was not built.

**Two fixes were not enough by themselves.** With their reservations, the stalled uploads still took 355 MiB, because a connection's
buffer grows while it discards a refused body. Discarding 32 at a time gave 118 MiB. And with the budget for tombstones, the deletes
still took 416 MiB. My guess was the catalog's last four snapshots, which gave 346 MiB. A heap profile then showed the tombstones
of all 16 deletes alive: the query engine keeps a superseded view for 3 s. Releasing those with many retired tombstones gave 159 MiB.
The other probes ended at 149 MiB (unread responses), 99 MiB (tombstones) and 172 MiB (400 tables). The pushed files were not measured again.

**The cost.** The new budgets first took a tenth of the index's memory on a node of 4 GiB. They are now capped, and take 5%.

## Two loads that exceeded a limit of 256 MiB

**Deletes.** Eight clients each send five deletes of 300,000 ids, 0.7 s apart, to a table of 50,000 x 8 rows. On an idle machine the peak was 205 to
344 MiB, and above the limit in 7 of 19 runs. **Wrong guess:** a replay of the log, which holds the ids of 32 entries at once; with three the peak
did not change. Without the query role it stayed at 170 MiB. A superseded view had been released early only if it had more tombstones than the head.
While deletes kept arriving it had not, although none of its tombstones were still the head's. It now counts those that it does not share with
the head, and 14 runs peaked at 185 to 199 MiB.

**Appends.** Appending 2M x 64 rows beside 20 searches a second peaked at 271 to 288 MiB. The cause was the [cache of freed blocks](memory-stalls.md) before
mimalloc. At about a million rows the peak was 239 and 242 MiB with it, and 210 and 214 MiB without. It is removed.

## Discarding refused bodies

In a history check with bursts of large appends, searches on one node took 10 s. The likely cause is that the client sent them on connections whose
refused body still waited for its turn to be discarded, which has a timeout of 10 s. Such a refusal now closes its connection.

## The accounting of requests

A body above its budget, or one that needs more than the decoding budget, gets 413 with the sizes. Others wait for
memory, the smallest first, and a body that gets none within 1 s, or 1 s for each 10 MB of its size, gets 429. The repeat of a committed
write waits up to 60 s more. A body that is chunked, or needs over 10 s to arrive, holds only the memory of its received bytes, and may get 429 halfway or at its end.

An index that exceeds the query budget is served from `--cache-dir` or the store, more
slowly and with the same results. A node runs one search for each 2 MiB of its limit at once, and refuses more with 429.
It accepts one connection for each 128 KiB; more wait in the kernel's queue. From 2 GiB on, it uses transparent huge pages.

The values of `columns` and the pages that hold them count against the budget of large results, and beyond it against that
of decoding. A search that needs more than the decoding budget gets 413, and one that finds the memory in use gets 429.
The rows of a `get` or a sample take 1 KiB and 4 bytes a dimension each, from the budget of large results and three quarters of that of
decoding. A `get` whose vectors need more reads its rows in pages while it sends them, and closes the connection if a later page fails. Any other call that
needs more gets 413. A client that lags 30 s behind 1 MB a second while it reads such rows is disconnected. If a client reads
them slowly and another request needs their memory, the node frees them, and reads the rest again in pages from the same snapshot. It does so for one
client for each 8 MiB of its limit, and disconnects further ones.

The budget *Other requests* covers the bodies of searches, the results of `exact` searches, responses that are not yet sent, and shares
that only small requests can use, so that those never wait for a large one.
