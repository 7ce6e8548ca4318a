# The sizing model, and its checks

Everything about 4 billion rows on this page is a **projection**. The largest table that served searches had a billion rows of
64 dimensions; see [Many machines](cluster.md#many-machines).

The search figures are those of the commit at which they were measured, `081f52b` or an earlier one. 
The rules for a search's clusters, peer calls and CPU time
were not fitted again, so measure your own table before you rely on the query cores and nodes below. They do not hold for
cross-modal searches, whose cost is [proportional to the table](../../docs/recall.md#large-tables).

## The model

It assumes [zones](../../docs/queries.md#what-a-node-holds). Each zone holds one copy of the index, in equal shares. Without zones there are
two copies, and the largest share is up to 1.6 times the mean.

| Quantity | Rule | Basis |
| --- | --- | --- |
| Index in the store, and in each zone's `--cache-dir` | 123 B a row at 64-d, 842 B at 768-d | At most 6% above the measured sizes |
| RAM that must be resident in each zone | 23 B a row at 64-d, 54 B at 768-d | At most 6% above the measured sizes |
| Each [attribute](../../docs/filters.md) | In RAM, 3 to 4 B a row, plus the distinct values of every 65,536 rows and 1.5 B for each of those. In the store, also each row's value | Computed from [the format](../../docs/format/index.md#attribute-groups) |
| Deltas, before a fold | In RAM, 8% more rows with 10 B more each. In the disk cache, 16% more bytes | The [lifetime benchmark](lifetime.md) |
| Model, on every node | 0.44 B a row at 768-d: 1.75 GB at 4 billion. Three times that while the next one is decoded | One centroid for 2,000 rows |
| During a rebuild | Twice the index on disk. In RAM, a second model with its directories, and the next generation's heads and overlays | [Generation swaps](../../docs/queries.md#generation-swaps) |
| During a fold | A sixteenth more: the shards that are loaded twice | |
| Tombstones, on every node | Up to 37 B for each 100 rows: 1.5 GB at 4 billion. A fold then rewrites the index | With int64 ids. 30 million upserts a day fold 4 billion rows every 1.3 days |
| Clusters that a search opens | 407 x (rows / 100M)^0.32, times the search effort | The factor is from 100M rows. The exponent is from other runs, of 36M and 1 billion rows. [A cross-modal search opens all](../../docs/recall.md#large-tables) |
| Peer calls a search | 3.3 x (nodes in the zone - 1) | Fitted to 100M rows on 4, 8 and 16 machines |
| Query CPU time a search at 64-d | 5.3 µs a cluster + 100 µs a peer call | The same runs, within 12% |
| Query cores | rate x CPU time a search / 0.5 | 8 of those machines peaked at 50% of their cores, and 4 at 38 to 50% |
| Peer traffic a search | 280 B a cluster + the query vector in each call | Measured requests, and computed responses |
| Store reads a second | 800 probes + 3 a node | The probes' upper bound for up to 64 nodes |
| Store writes and lists a second | 8 + 0.5 a query node + 2.4 an index node, times 1.4 | The nodes' timers at one commit a second; the factor is from 64 and 200 nodes |

The search rules, checked against a run that they were not fitted to: 1 billion rows on 32 machines, at 10,000 searches/s.

| | Predicted | Measured |
| --- | --- | --- |
| Index size, in format version 1 (107 B a row) | 107 GB | 106.4 GB |
| Clusters a search | 850 | 881 |
| Peer calls a search | 50 | 45 |
| CPU time a search | 9.5 ms | 10.1 ms |
| Capacity | 13,500/s | At least 10,000/s, also on 31 machines; no higher rate was tried |

A second check, on commit `5da7aad`: 60M rows on 16 machines of 2 cores, with writes.

| | Predicted | Measured |
| --- | --- | --- |
| Index size | 6.4 GB | 6.4 GB |
| Clusters a search | 346 | 298; up to 389 after hundreds of deletes of popular results |
| Peer calls a search | 23 | 26 to 29 |
| Capacity | 3,900/s | 5,350/s; 4,250/s on 15 machines during a rebuild; 2,800 to 3,300/s while they load the next generation |

**Size a cluster that fans out for the generation swap.** Those nodes kept 50 to 60% of their peak rate while they loaded and calibrated.

The model gives throughput only. On these machines, with MinIO, no run had a p99 under 100 ms. It also assumes a search effort
of 1. The [recall monitor](../../docs/recall.md#the-monitor) raises the effort when recall falls, and the cost rises
with it: in one run it chose 4, which overloaded the cluster.

## 4 billion x 768

A search would open about 1,330 clusters. Fan-out was not measured at 768 dimensions, so the table assumes that a cluster costs
2.3 times as much as at 64, like its scan codes. Query nodes have 16 cores, 128 GiB and 2 TB, and keep about 61 GB of index in RAM.

| | 2,000 searches/s | 10,000 searches/s |
| --- | --- | --- |
| Query nodes | 2 zones of 8, set by RAM | 2 zones of 13, set by CPU |
| Calls and CPU time a search | 23 and 18.5 ms | 40 and 20 ms |
| Query cores that are needed | 74 of 256 | 404 of 416 |
| Peer traffic of a node, each way | 55 MB/s | 190 MB/s |
| Resident RAM, all nodes; at least, during a rebuild | 430 GB; 480 GB | The same |
| Disk cache, all nodes; during a rebuild | 6.7 TB; 13.5 TB | The same |
| Rebuild on 128 cores | 33 minutes, if the store delivers 13 GB/s | The same |
| Store: 12.3 TB of float32 data and one generation | 15.7 TB: $360 a month at $0.023 a GB | The same |
| Store requests, with 8 index nodes and no rebuild | 872 reads and 49 writes or lists a second: $1,540 a month | 902 and 56: $1,660 |

The rebuild time is from [one machine](build.md). MinIO on 64 small machines delivered 1 to 2 GB/s, at which that
rebuild would take hours. One zone alone carries 2,000 searches/s, but only half of 10,000.

Prices are those of S3 Standard: $0.0004 for 1,000 reads, and $0.005 for 1,000 writes or lists. Data whose variance is spread
evenly over its dimensions needs 112 B a row of RAM, and so twice the nodes. Superseded generations stay in the store for the
retention period, and add to that cost.
