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
