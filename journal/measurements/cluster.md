# Many nodes

These measurements are of commit `081f52b` or an earlier one, unless a section names its commit. The search and the build have changed since.
[Performance](../../docs/performance.md) has the current figures.

Tables have 64 dimensions unless a section says otherwise. *Live* and *S3 latency* are defined in [Performance](../../docs/performance.md). Every figure is from a
single run. Each answer was checked for freshness, order, duplicates and deleted rows; recall was measured only where it is given.
To measure a cluster yourself, see [Running the main job on many machines](../../docs/performance/scale.md).

## A sharded live table

The table has 2.5M x 768 rows on MinIO, with an append and a delete every second and no rebuild. Each of 8 query machines has 8 cores
and holds a part of the index. They are virtual machines of the kind that [the next section](#many-machines) describes.

```sh
vlake serve --store s3://BUCKET --roles query,ingest --zone ZONE --cache-dir DIR --index-cache-limit 1400MiB --listen ... --advertise ...
vlake-bench live --loaded --rows 2500000 --dimension 768 --address NODE,NODE,... --rate RATE --warmup-seconds 5 --seconds 60 --random-deletes --no-rebuilds \
    --client-threads 6 --recall-samples 200
```

Both versions ran on the same machines, one after the other. The runs of release 0.1.0 took 20 s. Both were built with `--release`, but only the release with LTO.

| Code | Offered searches/s | p99, ms | Refused, % | Calls a search | CPU ms a search | Recall@10 | Cross-modal recall@10 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Release 0.1.0 | 1,500 | 141 | 0 | 38 | 11.5 | 0.972 | 0.982 |
| | 2,000 | 160 | 0 | 33 | 8.5 | 0.960 | 0.975 |
| | 3,000 | 184 | 0 | 33 | 7.4 | 0.984 | 0.981 |
| `db4f3a7` | 10,000 | 93 | 0 | 9.5 | 3.0 | 0.953 | 0.982 |
| | 12,000 | 112 | 0 | 9.8 | 2.6 | 0.958 | 0.985 |
| | 16,000 | 187 | 1.3 | 9.6 | 2.4 | 0.951 | 0.981 |

The cluster serves 10,000 searches a second within a p99 of 100 ms, which the release did at no rate. **The targets of 16,000 a second and of 9 calls are missed.**
Each recall is from about 200 answers, most of them to popular queries; the calibration measured 0.967.

The [network of these machines and their slowest member](../peer-transport.md#what-bounds-16000-searches-a-second) set the limit. Each round waits for all owners, and
one zone has no second owner to choose. Without zones, each shard has two, and an earlier commit served 16,000 a second at a p99 of 96 ms on 7 of the machines.

## Many machines

These figures are from release 0.1.0 or earlier commits.

Virtual machines with 4 GiB of RAM a core and a round trip of 2 to 3 ms. Their traffic goes through tunnels that use their own
cores, speeds vary by up to a factor of 2 between machines and minutes, and some lose a quarter of their CPU time to the host.
Query machines are in two [zones](../../docs/queries.md#what-a-node-holds). The [rebuild under load](#a-rebuild-under-load) ran commit 5da7aad. The
other sections ran commit 9b32418 with zones added, which lacks today's stop rule, the window of rounds and the pacing of rebuilds.
They had query machines of 8 cores, and MinIO on 64 machines of 4 cores, in sets of 2 drives without parity.

```sh
vlake serve --store s3://BUCKET --roles query,ingest --zone ZONE --cache-dir DIR --listen ... --advertise ...
vlake-bench load --address NODE --rows ROWS --file-rows 50000 --part INDEX --part-count COUNT   # on each loading machine
vlake-bench live --loaded --rows ROWS --history FILE --address NODE,NODE,... --no-final-checks --connections 8000 \
    --client-threads 4 --recall-samples 300 --rate RATE --seconds SECONDS   # --commit-rows 0 for no writes; --no-rebuilds
```

### A billion rows

20,000 files, and an index of 106 GB on 32 query nodes and 2 index nodes.

| Step | Time |
| --- | --- |
| Append, through 40 nodes | 5.8 minutes. MinIO's request limit was set too low at first; five loaders gave up, and were run again |
| First build, by 23 to 63 index nodes | 15.6 minutes: sampling 251 s, training 262 s, assignment 204 s, finishing 218 s. It mostly waited for MinIO, which served the two smaller tables too. Some index nodes ran on the store's machines |
| All query nodes start at once | Half are ready after 100 s. Four with slow MinIO endpoints were restarted with others, and the last was ready after 4 minutes. The shares are 6.3 to 6.8 GB |

| Searches/s | Length | Writes | p50 / p99 ms | Refused; failed | Recall@10; cross-modal |
| --- | --- | --- | --- | --- | --- |
| 2,000 | 10 s | Each second | 40 / 148 | 0; 0 | |
| 5,000 | 10 s | Each second | 52 / 144 | 0; 0 | |
| 10,000 | 5 s and 7 s | None | 72 / 180 and 109 / 297 | 0; 0 | |
| 10,000 | 150 s; a query machine is destroyed at 60 s | Each second | 104 / 362 | 0; 1,288 | 0.990; 0.961 |

**The rate and the recall meet the target, and the p99 misses 100 ms at every rate.** No rebuild ran under this load.

The last run compared about 300 answers of each class with brute force on their own snapshots. None of its 1.5 million answers
was wrong. All failed searches had been sent to the destroyed machine, which the client kept trying. The p99 of a typical second was
252 ms before the loss, 406 ms from 6 to 30 s after it, and 262 ms later; the worst was 807 ms. Appends took 199 ms at the median,
and the index lag had a p99 of 3.6 s.

| Part of a search at 10,000/s | Measured |
| --- | --- |
| Work | 880 clusters, 190,000 rows and 10 ms of CPU time, on query cores that are 40% busy |
| Rounds | 3.4 in sequence. Each waits 21 to 33 ms for the slowest of about 13 peers, where the mean call takes 11 to 16 ms |
| Freshness probe, beside the rounds | 30 to 35 ms without writes |
| A delete or a delta | The searches in flight run again, as do those that waited for the commit |

### A rebuild under load

60M rows on 16 query machines of 2 cores, with `--index-cache-limit 3GiB` so that searches fan out. The 4 index machines had 12 cores
in all. MinIO ran on **one** machine of 8 cores, on 7 drives without parity, 3 of them in RAM; its space set the table's size. One
client sent all searches and writes to 15 of the query nodes, and checked every answer.

The load took 88 s, the first build 314 s on 2 to 10 index nodes, and the query nodes were ready 34 s after their start. Trials of 8 s,
with writes and without a rebuild:

| Offered searches/s | Answered; refused | p50 / p99 ms |
| --- | --- | --- |
| 2,000 | All | 48 / 148 |
| 4,000 | All | 97 / 268 |
| 6,000 | 5,350/s; 11% | 260 / 680 |

Rebuilds then ran back to back through these phases, with pauses of up to 32 s between them. Recall is against brute force, from
about 300 answers of each class.

| | 70% of the peak | Overload | Overload, continued | After |
| --- | --- | --- | --- | --- |
| Offered searches/s; length | 3,700; 400 s | 16,000; 120 s | 16,000; 170 s | 3,000; 15 s |
| Query nodes | 16; one is destroyed at 88 s | 15 | 15 | 15 |
| Answered a second; in the worst 5 s | 3,610; 2,690 | 4,220; 3,870 | 4,280; 3,000 | 2,990 |
| Refused; failed | 2.5%; 1 | 74%; 0 | 73%; 0 | 0; 0 |
| p50 / p99 ms | 155 / 569 | 352 / 795 | 363 / 803 | 80 / 218 |
| p99 of the worst 5 s | 1.1 s | 1.1 s | 1.5 s | 239 ms |
| Recall@10; cross-modal | 0.988; 0.972 | 0.976; 0.967 | 0.980; 0.965 | |
| Appends, none of which failed | 400 | 91 | 120 | 15 |
| Append p50 / maximum, ms | 218 / 729 | 291 / 590 | 334 / 930 | 146 / 220 |
| Index lag p99 / maximum, s | 2.9 / 3.7 | 2.7 / 2.7 | 2.0 / 2.0 | 2.4 / 2.4 |
| Length of the rebuild that was published | 332 s | | 297 s, 177 s of them in overload | |

**Commits stayed under 1 s, the index lag under 5 s, and a rebuild was published in overload.** No answer was wrong, and no heartbeat
failed. Both calibrations completed, and chose an effort of 0.6. The writer appended less often in overload, because it repeats its
own refused searches.

**Latency misses the target at every rate, and 70% of the peak is not served in full:**

| Part of the 400 s | p99 of a typical second; of the worst | Refused |
| --- | --- | --- |
| The first 88 s | 300 ms; 627 ms | 0 |
| 10 s after the loss of the node | 430 ms; 561 ms | 0 |
| The next 17 s, while its shards move | 401 ms; 1.1 s | 1,445 |
| The next 155 s | 342 ms; 1.3 s | 1,286, within 3 s, for an unknown reason |
| 63 s in which the nodes load and calibrate the new generation | 672 ms; 1.4 s | 34,345, or 15% |
| The last 67 s | 383 ms; 676 ms | 0 |

The one failed search reached the client's timeout of 5 s during that load. The next slowest took 2.8 s. Such a search now gets 429 after 2 s, which was
[checked on slow links](../fan-out-overload.md#searches-that-took-over-5-s), but not on these machines. 1.4% of the answers waited for a
store read. In the bulk load, with 64 appends in flight, at least one append stalled for about 20 s. That commit did not [refuse writes](../../docs/storage.md#refused-writes).

**The largest table under a rebuild and overload had 250M rows, on commit 9b32418, and that run failed.** The recall monitor raised the
effort to 4, and commits failed for 3 minutes. Such a collapse was [reproduced on slow links and fixed](../fan-out-overload.md),
but the run was not repeated at that size.

### Scaling

100M rows, with `--index-cache-limit 11GiB` so that no node holds the whole index, and no writes. Four or six client machines
shared the highest rates. Each trial took 6 to 8 s, while the store was busy with the larger tables, and checked no recall.

| Query nodes | Highest rate that was answered in full | Its p50 / p99 ms | Calls; CPU time a search | Offered; answered in overload |
| --- | --- | --- | --- | --- |
| 4 | 4,500/s | 82 / 290 | 3.6; 2.7 ms | 6,000/s; 2,800/s, with 0.3% failed. No `--cache-dir` |
| 8 | 9,900/s | 113 / 295 | 14; 3.2 ms | 14,000/s; 9,000/s |
| 16 | 10,000/s; nothing between this and the overload was tried | 61 / 170 | 22; 4.7 ms | 27,000/s; 16,800/s |

In overload the mean call took 85 ms on 8 and 16 nodes, while the node's process used 50 to 70% of the cores.

### Bulk load

100M rows through 40 ingest nodes, with 2,000 appends in flight, took 55 s, and none failed. MinIO is then saturated: a commit takes
7 s on average, and two thirds of them outlast the [forward timeout](../../docs/format/catalog.md#committing).

That run did not [refuse writes](../../docs/storage.md#refused-writes), and has not been repeated on many machines.

## A saturated store

All processes share one idle machine of 8 AMD EPYC cores. The nodes reach one MinIO server through a proxy that limits the link.

```sh
vlake-history proxy --listen 127.0.0.1:9001 --s3-endpoint http://127.0.0.1:9000 --megabits-per-second 200
```

**Appends.** For 15 s, 50 clients for each ingest node repeat a Parquet body of 1.07 MB, and wait 1 to 2 s after a 429. With their
file indexes, a link of 200 Mbit/s carries 19.8 MB/s of such bodies. One run each.

| Nodes | Link, Mbit/s | Accepted, MB/s | Their p50, s | Their maximum, s | 429 | 503 |
| --- | --- | --- | --- | --- | --- | --- |
| 12 | 200 | 17.7 | 1.6 | 2.4 | 3,905 | 0 |
| 24 | 200 | 16.6 | 2.1 | 2.8 | 7,543 | 0 |
| 12 | 100 | 8.7 | 2.0 | 2.7 | 3,964 | 0 |

**Rescoring and a rebuild.** Six query nodes with `--index-cache-limit 560MiB` serve 4M rows through a link of 400 Mbit/s, while an index node
rebuilds them. Beside the load of this command, a second client sends 100 searches a second with `rescore`, which is more than the link carries. One run.

```sh
vlake-bench live --address NODE,NODE,... --rows 4000000 --history FILE --rate 300 --seconds 40 --no-final-checks --recall-samples 0
```

| Calls | Answered | 429 | Failed | p50, ms | p99, ms | Maximum, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Searches | 12,063 | 6 | 0 | 159 | 379 | 1,860 |
| Searches with `rescore` | 2,669 | 1,331 | 0 | 692 | 2,301 | 2,900 |

The slowest append took 1.2 s.

## 64 and 200 processes

2M rows on one machine, with S3 latency and writes, `VLAKE_MEMORY_LIMIT=256MiB` and one `--query-node CORE` for each node, for
15 s. All start at once, and every search fans out. Rates are a second for the cluster, and in brackets for the busiest node.

| | 64 nodes on 7 cores | 200 nodes on 20 cores |
| --- | --- | --- |
| Searches; refused or failed | 1,000; 0 | 500; 0 |
| p50 / p99 ms | 183 / 602, with the cores saturated | 32 / 130 |
| Scan calls | 59,000 (2,560) | 44,500 (1,500) |
| Probes at the store; through a peer | 831 (138); 1,700 (427) | 998 (79); 1,070 (83) |
| Store writes; lists | 20; 37 | 47; 108 |
| Announcements of commits | 192 (3) | 588 (3) |
| Membership pings | 1,390 (30) | 4,440 (40) |
| Bytes of all peer requests | 26 MB | 24 MB |
| Requests' price on S3 Standard | $1,738 a month | $3,287 a month |

Membership and commits cost a node about 25 messages a second at either size. Fan-out is the cost that grows: 59 and 89 calls a
search, because nearly every probed shard is on another node. Use few large nodes.
