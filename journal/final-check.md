# The final check of the promises

An independent tester (a model) checked commit `2924831d`, which has the final code of this round. It found no lost write and no wrong answer.
Five of 6,100 simulator seeds exceeded a time limit, and are [not fixed](#five-simulator-seeds-that-fail). The programs were CI's debug builds, on a machine of 32 cores.

## A second history check

The tester wrote its own client and checker in Python. They share no code with `vlake-history`, and are not in the repository.

The cluster has six query and ingest nodes in two zones, each with a disk cache, and two index nodes. `--index-cache-limit` makes them share the index. The rows have 64 dimensions and eight attributes, and the retention is 25 s.
Four clients append, upsert, update and delete their own rows, by id and by filter, and three more update and delete the same rows concurrently. Each write is repeated with its key on any node until it is acknowledged.
Eight or sixteen clients read in a closed loop, and two request rebuilds, garbage collection and calibration.

Every 0.5 to 3 s after the last fault, one node, two nodes or a zone is paused, drained or killed for up to 12 s. A killed node returns with its disk, an empty one or an older one.
At the end all nodes are killed, and the query nodes start with empty disks for a scan of all rows and `verify`.

The checker replays the acknowledged writes in the order of their snapshots, and compares each answer with the rows of its snapshot.

| Promise | Check |
| --- | --- |
| Durability, atomic commits | Gets, counts and the final scan equal the replay. Each repeat of a write has the first answer. |
| Order, freshness | No call reports an earlier snapshot than one that was returned before it began. |
| Snapshot isolation | Results are live, distinct and sorted, match the filter, and have the right columns and distances. There are `k` if `k` match. A snapshot has one generation. |
| Updates and deletes by filter | No concurrent update is undone, and no deleted row returns. On a client's own rows, `row_count` is exact. |
| Groups, pages and scans | Pages from any nodes have one snapshot, and repeat no row or group. Without `max_distance`, groups are full and a finished listing is complete. |
| Repeatable answers | A pinned search has the same results when it is sent again, to a random node. |
| Recall | The mean against brute force is at least 0.95 for each path and kind of filter with 100 samples. `exact` misses nothing. |
| Retention | No snapshot gets 410 within the retention. |
| Never blocked | A node without a fault gives no 429 or 503, and takes at most 3 s. This covers appends, upserts, deletes by id, gets, and single searches without `exact` or groups. |
| Progress | Generations are published during the faults, and no row is uncovered afterwards. |

The workload aims at the round's last changes: batched peer calls, lists of up to 3,000 values, correlated filters, pages near `max_distance`, and the allocator's thread cache.
It has no network partitions, damaged objects, purges, registered files, deferred writes, aliases or lake tables, and does not check memory, the reads of a probe, or speed.

The checker reported each of 12 violations that were planted in a record: a deleted row, a duplicate, a short answer, a stale snapshot, a wrong column, distance or count, an ignored filter,
a row missing from a get or from the final scan, an early expiry, and a lost update.

Each run had 16 cores, and its store and caches in tmpfs.

| Seed | Store, first rows, metric | Thresholds, index cache | Seconds | Faults | Writes | Searches (calibrated) | Recall@10 | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 101 | Directory, 300,000, `cosine` | Production, 72 MiB | 120 | 23 | 2,754 | 59,209 (38%) | 0.998 | 0 |
| 102 | Directory, 40,000, `l2` | Small, 6 MiB | 150 | 28 | 3,627 | 71,408 (none) | 0.998 | 0 |
| 103 | MinIO, 40,000, `dot` | Small, 6 MiB | 120 | 28 | 1,638 | 10,654 (34%) | 0.998 | 0 |
| 2 | Directory, 600,000, `cosine` | Production, 48 MiB | 60 | 12 | 1,490 | 17,973 (6%) | 0.998 | 0 |

Six earlier runs, with the seeds 1 to 6, used earlier commits and eight cores that compilers oversubscribed. They had no wrong answer either, but two observations remain open:

- With the seeds 2 and 3, nodes without a fault answered 31 and 16 calls with 429, with the reason `store`. About half were searches with `id IN` that missed their deadline.
  On idle cores and the final commit, seed 2 had none, and such searches had a p99 of 0.19 s. The shortage of CPU is the likely cause, but the stage that waited was not found.
- With seed 4, `calibrate` measured a stratum while a generation was published, and then returned no class. Several other calls with 700 or 1,500 queries also returned none.
  Those queries mixed two kinds of traffic, and a class needs 544 of one kind. This costs only speed.

## The project's own checks, with fresh seeds

| Check | Seeds | Result |
| --- | --- | --- |
| `vlake-sim` | 1,000 from 910000000, and 2,000 from 917000000 | No failure |
| With `--charge-costs`, `--small-scan-budget`, `--mixed-sizes` and `--small-index-memory` | 400 each, from 912000000, 913000000, 914000000 and 915000000 | No failure |
| With `--row-changes` | 500 from 911000000, and 1,000 from 916000000 | 5 failures |
| `random_distributions` | 91000..91040 and 91100..91196 | No failure |
| With `VLAKE_RECALL_LEARNED=1` | 91040..91080 | No failure |
| With `VLAKE_RECALL_SCALE=5` | 91200..91224 | No failure |
| `guarantees_hold_under_faults_on_minio`, on 16 cores, with MinIO's drives in tmpfs | Its fixed seed | 8 consecutive runs, all passed |

The simulator checked 514,024 searches. The lowest mean recall of the 200 distributions was 0.957.

### Five simulator seeds that fail

All need `--row-changes`, and each fails in the same way when it is run again. [Earlier seeds](simulation.md#two-timeouts-with-row-changes) had similar failures.

| Seeds | Failure | Cause in the trace |
| --- | --- | --- |
| 911000051, 916000263 | A replacement of files on a healthy node succeeds after 3.08 s and 3.02 s. This breaks "Never blocked". | With the latency of S3, its commit is routed four times and twice, while updates commit in between. No update waited for the index. It is a [known issue](../README.md#refusals-of-valid-use). |
| 911000000, 916000552 | The final scan exceeds the simulated client's timeout of 6 s. | The node is still reading data files. A scan has no deadline, so the limit is the simulator's. |
| 911000339 | The final `verify` exceeds that timeout. | It had begun to read 384 data files. It has no deadline either. |

In the last three, that final call has no answer, so it checked nothing.

All five pass on `3611df29` and on `e6db1c1d`, as do 75 fresh seeds on the latter (25 each from 931000000, 931001000 and 931002000). Any change of the schedule can hide such a case, so that shows no fix:
a scan or a `verify` of many files on a slow store can still take longer than the simulated client waits.

## The README

On a fresh clone of `6a277813`, `cargo install --locked --path crates/vlake` succeeded. It took 18 minutes on eight oversubscribed cores, and 70 minutes of CPU time.
`vlake demo` answered all 39,968 searches, with a recall of 0.997 and no violation. The four commands of the first search, on 5,000 x 768, returned the ten rows that NumPy finds, in the same order.
