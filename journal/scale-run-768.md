# 100 million rows of 768 dimensions on many machines

## The question

Does 100M x 768 hold 5,000 searches a second at a p99 under 100 ms, with nothing refused on healthy nodes, through a published rebuild, its swap and a destroyed node?

One machine cannot answer it. The index has 85 GB, and two zones hold four copies of it during a swap. [The largest sharded table of this dimension](time-budget-768.md) had 10M rows, and its nodes shared
a kernel and a page cache. [The runs on many machines](scale-run.md) had 64 dimensions, and the paced load of a generation has run in none of them.

The disks set the size of the cluster, at 24 GB a machine.

| Hosts | Count x cores | Why |
| --- | --- | --- |
| Query and ingest, in two zones | 18 x 8 | Two generations are 169 GB in each zone, or 19 GB a node. With 8 nodes a zone they would fill 90% of each cache before any delta |
| Chunks of the store | 22 x 2 | The rebuild's peak is two generations and 160 GB of spills, beside scratch objects whose deletion lags |
| Records of the store | 2 x 4 | One has only the log |
| Index | 16 x 4 | A rebuild is an estimated 19,000 CPU seconds with the generator of the data files, and should end in 10 minutes |
| Coordinator | 1 x 8 | It sends the load |

Guesses before the run: the first build takes 400 s with index nodes on the query hosts too. A search scans 100,000 rows with 9 peer calls, in 6 ms of CPU time. The steady p99 is near 100 ms, and follows the
machines' steal. The swap misses it.

## The answer

**No.** The fresh table held 2,000 searches a second at a p99 of 87 to 90 ms. At 5,000 its p99 was 109 to 143 ms with nothing refused, and then the job's deletes overloaded it, before the rebuild had ended.
[The docs](../docs/performance/scale.md#100-million-rows-of-768-dimensions) have each phase. No answer was wrong, and the lowest recall was 0.951. The seed was 76809, and the cluster took 260 core-hours.

The first runs had `69efce92`. When the deletes turned out to be the bound, I compiled `4a95eb4a`, which [limits their cost](deleted-neighbors.md), on one more machine. It got the same table after a second rebuild, with 11,250 deleted rows.
So **the two commits cannot be compared**, and `4a95eb4a` has run neither on a fresh table nor through a swap under load. No rate between 2,000 and 5,000 ran on the fresh table.

| Guess before the run | Result |
| --- | --- |
| The first build takes 400 s | 478 s. The first query classes took 2.9 s of that, and `calibrate` 22 s more |
| 100,000 rows, 9 calls and 6 ms a search | 146,000 to 165,000 rows, 10.5 to 11.5 calls, and 8.9 ms at 5,000 a second. The busiest node had 1.2 times the mean CPU time |
| The p99 follows the steal | At first it did: 135 to 143 ms at 8%, and 106 to 118 ms at 3 to 4% |
| The swap is the hard event | The deletes were. They hid the cost of the destroyed node, and most of the swap's |
| A ninth node in a zone lowers each share to 19 GB | [The shares were uneven](bugs/searches/zone-shares-differ-by-a-factor-of-two.md), and the fullest cache reached its limit of 22.5 GB |

## Where the time goes

The columns are those of [the table for 4 billion rows](time-budget.md), and the code is `69efce92`. The first build ran on 34 index nodes with 208 cores, 18 of them on the query hosts. The benchmark's share is mostly the generator of the data files.

| Phase | Took | Limit | Half; 90%; the last | Computing: node; benchmark, % | Sending, % | Disk, % | Steal, % | Idle, % | Waiting for | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Registration and `sample`, on the query hosts | 96 s | 5 s | 78; 88; 89 | 6; 59 | 2 | 0 | 3 | 30 | The generator. Several earlier builds were abandoned as files arrived | No tail |
| `root` | 12 s | 1 s | One task | 2; 1 | 4 | 0 | 2 | 91 | One machine | |
| `partition` and `branch`, three times | 62 s | 11 s | 60; 62; 62 | 9; 3 | 6 | 0 | 3 | 79 | 156 GB of transfers, in six steps | No tail |
| `cell-assign` | 64 s | 20 s | 56; 64; 64 | 31; 37 | 3 | 0 | 2 | 27 | The generator | No tail |
| `cells` | 34 s | 7 s | 18; 20; 34 | 26; 3 | 9 | 0 | 4 | 58 | Reads of 66 GB | A slower machine: 41% steal, against 3% |
| `assign` and `extend` | 94 s | 19 s | 84; 84; 84 in the first | 21; 34 | 3 | 0 | 3 | 40 | The generator, and uploads of 180 GB | No tail |
| `finish` | 78 s | 16 s | 64; 77; 78 | 12; 3 | 7 | 0 | 3 | 74 | 242 GB of transfers | Not found: they were 51 to 98% idle |
| Load and calibration | 38 s | 25 s | 32; 36; 38 | 27; 5 | 16 | 1 | 5 | 46 | The links, at 268 MB/s | No tail |
| **The first build** | **478 s** | **104 s** | | | | | | | | |
| A rebuild on 64 cores, beside 5,000 searches/s | 638 s | 205 s | 604; 622; 632 | 33; 34 | 8 | 0 | 5 | 20 | The generator | No tail |
| Its load and calibration | 245 s | 25 s | 130; 234; 236 | 61; 5 | 12 | 0 | 7 | 14 | The pacer, on overloaded nodes | More work: the last three were 5 to 6% idle |
| Its query classes | 90 s, the timeout | | | 65; 5 | 11 | 0 | 3 | 16 | A core | They were published unmeasured |
| **A search**, at 5,000 a second on the fresh table | Median **35 ms**, p99 **109 ms** | 10 ms, p99 30 ms | | 31; 8 | 9 | 0 | 7 | 45 | The slowest owner of the later rounds | Those rounds, and rescoring |
| The same, after 10 minutes of deletes | 79 ms, p99 2,007 ms | The same | | 57; 5 | 10 | 0 | 6 | 22 | The busiest owners, at 78% | More work: millions of rows |

A step's limit is the larger of the nodes' own CPU time spread over their cores, and its bytes in one direction at 425 MB/s a machine, the best rate that one showed for 10 s. The 22 chunk hosts bound the latter, except in a load.
A search's latency is bounded by one miss on the store. Its 165,000 rows are 8.4 MB, or 0.84 ms of a core's bandwidth, and its 10.5 calls 0.75 ms at [their floor](sharded-live.md#rooflines). It took 8.9 ms, or 5.6 times their sum, which leaves out the refinement.

| Load at 5,000 a second | Searches that took | Share, % | Seed round, ms | Later rounds | Local work | Rescoring | The rest of the probe |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Fresh table | 10 to 30 ms | 50 | 3.6 | 15.4 | 0.8 | 0 | 3.3 |
| | 30 to 100 ms | 49 | 7.4 | 31.3 | 1.7 | 0.4 | 3.3 |
| | Over 100 ms | 1.0 | 13.9 | 61.8 | 4.4 | 53.0 | 1.8 |
| After 10 minutes | Over 100 ms | 21 | 20.6 | 230 | 9.7 | 11.9 | 0.1 |

## What stands in the way

1. **Popular queries whose results are deleted.** The mean search grew from 165,000 to 348,000 rows, and from 8.9 to 15.6 ms, in 6 minutes at 5,000 a second. [The slow ones scanned a tenth of the table](bugs/searches/deleted-results-overload-a-large-table.md).
2. **Conservative searches on that table after a second rebuild.** [2.5% of the searches](bugs/searches/searches-stay-conservative-after-deletes-and-a-rebuild.md), at a median of 8 to 10 million rows for the slow ones. They set the p99 of `4a95eb4a` from 3,500 a second on.
3. **The minutes after a [swap](bugs/searches/nodes-recover-slowly-after-a-swap.md), and the seconds after a [restart](bugs/searches/restarted-768-table-refuses-searches.md).**
4. **Rescoring, in this benchmark.** 2.3% of the answers waited for the store, and rescoring was 38% of the time of the searches over 100 ms. Each such read generates up to 3,000 rows on the coordinator's machine, so a real store may be faster. Amazon S3's latency was not added to those reads.

The build is 4.6 times its limit. In three of its four longest steps the generator took more CPU time than the nodes, and in the others the nodes mostly waited for the benchmark's store, whose hosts were 56 to 80% idle. I did not find what bounds those transfers.

## Mistakes

- The write check reads every appended row, and had not ended after 4 minutes for 1.1 million. I stopped it, and the later ones. Each later start did find the recorded row count.
- I requested the second rebuild early, to swap under load with the new code. But a run waits for any rebuild before its first phase, so that swap had no searches.
- The chunk hosts were never more than half full up to the first swap. About 12 would have held it.
