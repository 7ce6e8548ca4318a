# Where the rows of deltas are kept

## Problem

An overlay held each delta row's whole entry, and reserved 2,340 B for it at 768 dimensions, against 51 B for a base row. A fold
begins at 8% delta rows, so a production node ran out of overlay memory on day 4 of each 10.7-day cycle. Searches then rebuilt each
opened cluster's overlay, under a cache key that every new delta changed. An audit measured 94 ms of CPU a search just before a fold,
against 1.5 ms with four times the memory (400,000 x 768). The directories of the deltas reach 260 MB, and each shard's load read all of them.

## Options

A search scans all rows of an overlay and refines few, so only the scan codes must be resident. The question is how a refined row finds its entry.
The first three options were decided by calculation, and only the last was built.

| Option | Why not |
| --- | --- |
| Cache the deltas' own blocks, and keep each row's offset in its delta | A merge replaces the object. Each row would be downloaded four times, and merges would need hints, or searches would read the store after each |
| Keep one offset for each cluster and delta | An 8 GB delta of the production table has 2.5 rows a cluster, so that is nearly one offset a row, and merges still change it |
| A file for each 16 rows of a cluster | The incomplete block of each cluster stays in memory: 78 B a row at 160 rows a cluster. It also makes 2.5 million files a node |
| **A log for each shard, in the order in which the node loaded the rows** | Chosen. It is the node's own, so merges do not touch it. A restart reads the deltas again, a seventh of the bytes of the base runs |

A row keeps its scan code, its file id and its number in the log: 8 B more than a base row. The file id lets one overlay serve older
snapshots, also those that end inside a merged delta. Pages of the log are named in the disk cache by a hash of their content, because the
order of the rows differs between processes.

The first log padded each entry to the largest of its page. Entries that keep their vector are 2.5 times as large as others, and one
of them in a page would have padded all of it. An entry's number is now its offset in units of an eighth of the dimension.

The open page is always in memory. Bytes a delta row just before a fold, from `vlake-bench lifetime --rows 400000`, where a base row takes 48:

| A page is full at | Bytes a row |
| --- | --- |
| 1/32 of the log | 77 to 87 |
| 1/128 of the log | 68 to 71 |

Those shards have 2,700 delta rows. A production shard has 335,000, and its pages stop growing at 512 KiB, so a row should take about 58 B there.

## Without memory or a disk

The first plan was to rebuild a cluster's overlay from all deltas when one of its entries is missing. That takes one read a delta, up to
120. The file id instead names the delta, and the row's position among the cluster's rows names the entry, so a row takes one read.
Sixteen rows with the highest bounds go first, since without a threshold every row seems needed. With 15 times the deltas, the test's
reads grow 3.1 times, because fewer rows then share a block.

## What the benchmark found

- **Store reads on the day of a fold**, 678 in one of two folds. A node's memory is always full, because refine sections take what is
  left. The plan that followed a fold gave the replaced base run's overlays to them, while searches were still on the previous snapshot.
  A replaced run now keeps its overlays and heads before any shard gets its scan sections.
- **Two store reads during one fold of ten.** The likely cause is a delta between the fold's load and its commit, which only the current
  base run got. Loaded folds now follow each delta too; the benchmark was not run again.
- **1,196 store reads on one day without a fold**, whose p99 was 569 ms on a machine with a load of 70. An owner that was taken for dead would
  explain them. That was not confirmed.
- **Store reads on ordinary days** were a fault of the model. It has a thousandth of the commits at their real size, so scaling the budget
  of uncovered files made each file a thousand times too large for it. Only the index's memory is scaled now.
- **Scanned rows grow by a third** over a fold cycle, for 8% more rows: a search scans about a fifth of the cells of the clusters that it
  opens, but all of their overlays. CPU time grows about 1.4 times, on a noisy machine.
  A `fold_ratio` of 0.06 should bring that to 1.3, for a third more bytes written by folds. Ranking an overlay like a cell would save that, at a risk to the recall of new rows. It was not tried.

## Directories

A directory of more than 1,024 blocks is now up to 256 pages and a root of fixed size. For a delta of 300,000 blocks, a shard reads at
most 64 KiB of it, in place of 5 MB. Larger blocks would have bounded the directory too, but they are also the smallest read of a merge.

## What misled the lifetime benchmark

| Symptom | Cause |
| --- | --- |
| The CPU time of a search varied between 4 and 10 ms from day to day | Eight recall monitors ran in the measured process, each with a real node's budget. It is now scaled too |
| A fresh build cost 5.9 ms on day 0 and 2.1 ms on day 150 | The first build had seen no queries, so it had no query axes. The benchmark now builds twice. A real table also lacks the axes until its second build, and took about 1.7 times the CPU time until then |
| At the full size, all writes stopped on day 111 | Each of the eight disk caches took half of the process's file descriptors |
| On four MinIO servers, a log entry was missing after the load | That was [a real fault](key-locks.md). The store was also too slow for this benchmark: 20 minutes until day 0 |
