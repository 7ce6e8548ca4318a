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
