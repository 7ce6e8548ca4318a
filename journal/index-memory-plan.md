# One plan for all index memory, and shared loads

## Problem

The planner decided only about sections. Models, directories and overlays were loaded on demand and never evicted, so memory grew with
the number of tables: 400 tables of 5,000 x 128 took 1,022 MiB under a limit of 512. A search could also wait for a lock that a
calibration held on an idle thread, and the waits for a fold or a generation ended after a fixed time, whatever the size.

## The plan

Every part of an index is now granted by the plan. The same 400 tables peak at 413 MiB. The catalog and the indexer changed at the same
time, so that figure is not this change's alone; the query engine's index took 65 MB of it. Under a limit of 1 GiB, 1,000 such tables
all got their index, answered 200 searches a second, and peaked at 727 MiB.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Order of tables | Those searched in the last minute first. Models by last use, sections by name | Least recently used for sections too: searches that go round all tables would load and evict a whole table each time |
| What an idle table loses to | Only what keeps an active table's searches off the store | All that an active table can use: with a disk cache, its optional refine sections would evict a large table after one quiet minute |
| Growth between two plans | It shrinks the section cache, and requests a plan when that is at half of its minimum | A plan after each delta: its time grows with the number of tables. A fixed budget for overlays, as before: it was 12/32 of the memory, on top of sections that had already taken it |
| Models of tables that do not fit | Loaded by a search, and evicted by the next plan | The section cache: it holds no entry that is larger than itself |

The first version had a livelock, which the simulator found once the indexer had no timeout. A load counted the scan codes against the
grant of the entries, dropped the entries, and was planned again, 480 times a second. Sizes now outlive an eviction, and a load has a margin.

## Shared loads

A load is a task of its own. Running every load in the foreground would have ended the inversion too, but the overlays of a new owner are
40 million rows to encode. So a load has its waiters' priority, and a search that finds a background load starts a second one.

- A load whose waiters are all gone goes on only if it can reserve its buffers. Otherwise a stalled store would collect ten times the read
  budget, since searches give up after 3 s and reads after 30.
- The result first came through a watch channel, which wakes the futures of one task in a random order. The simulator was then not reproducible.
- The load of a shard's overlays was first keyed by its range of files. A search joined the load of an older snapshot, whose deltas had been
  merged and collected, and failed with its error. The key now has the deltas' paths.
- Two tests had relied on the inversion: they held or counted a read of the recall monitor as the search's.

## Waits

A hint waits for its own shards, not for all loads of the node, and for as long as any background read completes each minute. A call
without a timeout would hang on a lost response, so the caller asks every 10 s whether the handler still runs.

## A node that is smaller than its index

A node of 256 MiB without a disk cache collapsed under 20 searches a second while 2M x 64 were loaded. The guess was that the cold path reads too
many refine sections, because its batches share no threshold. But on the finished index a search takes 8 ms of CPU and reads 1.9 MB, against
1.2 ms with enough memory. The table had a first generation of 8 clusters, trained on its first file, so each search read the whole index and
starved the rebuild that would have ended that. Writes now wait for the rebuild of a model that the table has outgrown. The same load then
answers all 1,974 searches within 0.6 s and peaks at 224 MiB, so the cold path was left as it is.

## The complete order of residency, and the loads

Between two owners, a coordinator shifts its scans until their calls are equally fast, so a node with more shards gets no more work.

If the whole index of all tables fits in a node's memory, the node holds all of it and calls no peer. Otherwise its memory goes
to these, in order:

| Content | Otherwise it comes from |
| --- | --- |
| Models and run directories, of the most recently searched table first | The store, when the table is searched |
| The scan codes and attribute columns of the owned shards' delta rows | Every delta in the store, through the section cache |
| Without a disk cache, the entries of those rows | The store, with one read for each refined row |
| With a disk cache, the heads of the owned shards' scan sections, 4% of them | Whole sections, through the section cache |
| Scan sections of owned shards | The disk cache, only the selected cells; without one, whole sections from the store |
| The attribute columns of owned shards, which filters read | The section cache, the disk cache or the store, one column of 65,536 rows at a time |
| The entries of delta rows, and refine sections, of owned shards | The disk cache, one row at a time; without one, whole sections from the store |
| All other shards | Their owners |
| Runs of snapshots that were searched in the last 3 s | The section cache, the disk cache or the store |
| Earlier snapshots with many tombstones that exceed the catalog's cache, in the memory that the section cache does not need | A replay of the log |

A delta row takes about as much memory as a row of a base run. Its entry, which a search needs only to refine the row, goes to a log of
the node's own, so neither a new delta nor a merge makes the node read earlier rows again.

Tables that were searched in the last minute come first: they get all that keeps their searches off the store before any other table
gets anything, and the others give up their uncovered files for them. So a node can have any number of tables. The first searches of
an evicted table read the store, and the node loads it again within 3 s.

Searches that need the same object share one load, which goes on if the search that started it is cancelled. They never wait for
a load of background work.

A node loads the shards that it will own once every member has finished warming or draining, so its share is the same
whether the others start before it or with it. It keeps up to 12 reads of 8 MiB in flight, at most two for each core while it serves
searches, and halves that number whenever a small request to the store is 40 ms late.
Shards that it does not own come last, and wait while the store is congested. `/readyz` waits up to 30 s for them. The disk cache drops a run when no retained view uses it.

**A node that joins with an empty disk cache takes its share once it has the scan sections and the deltas.** The scan sections are about 6% of the index at 768 dimensions, and 18% at 64.
Until it has loaded a shard's refine sections too, it fetches the rows that a search refines from the disk cache of the shard's earlier owners, which costs further calls
(`vlake_query_remote_refine_calls_total`). If none of them answers, it reads whole sections from the store. A node loads everything before it serves if its memory holds
the refine sections, or if no owner has them on its disk. The disk cache has two files for each 8 MiB of a base run.

**Give a node `--cache-dir` if its share of the index does not fit in memory.** Without it, each refined row costs a read
of its cluster.

| Use | Share of the query engine's memory |
| --- | --- |
| The index as above; the section cache gets what is left, and at least 2/32 or 256 MiB | 24.5/32, and what the limits below leave |
| Uncovered files with their vectors; further ones with their codes only, and those that writers have just sent. The rest are streamed | 1.5/32; 2/32 |
| Buffers of cold reads | 2/32, at most 1 GiB and at least 4 MiB |
| Buffers of background loads | 1/32, at most 256 MiB |
| Buffers of new deltas and of models | 0.5/32, at most 128 MiB |
| Recent deltas and their directories | 0.5/32, at most 64 MiB |

In a cluster of up to 8 query nodes, each holds all uncovered files while they are few. Otherwise each file has two
owners, like a shard.

Before a commit, a writer sends its file to the nodes that will scan it, and an indexer has them load its delta, base
run or generation. So no search waits for a store read after a commit. These are hints: after a lost one, the node loads the object
when it sees the commit. A fold or a rebuild waits for a node for as long as its loads progress, and gives up on it when it is
unreachable or has completed no read for one to two minutes. A replaced generation is freed 3 to 6 s after its last search.
