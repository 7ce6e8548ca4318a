# Faults, overload and skew

These measurements are of commit `081f52b` or an earlier one, unless a section names its commit. The search and the build have changed since.
[Performance](../../docs/performance.md) has the current figures.

4M x 64 live on 6 query processes of one core each, with S3 latency; [Performance](../../docs/performance.md) defines those terms. The
machine is a virtual one with 32 AMD EPYC cores, which ran two such clusters at once, on separate cores, and nothing else. Its host had other
tenants: the peak of one set-up varied by up to 45% between runs. The figures are those of commit 841cf56, unless a section names another.

The client acts as a load balancer: it checks `/readyz` every 250 ms, sends each search to the ready node with the fewest in flight, and
retries only after a connection error.

## Faults

The target is a p99 under 100 ms in every 5 s at 70% of the peak rate, and no failed search on the other nodes.

```sh
vlake-bench live --store DIR --rows 4000000 --file-rows 50000 --adopt float16 --s3-latency --no-rebuilds --seed 615 --report FILE \
    --query-node 0 --query-node 1 --query-node 2 --query-node 3 --query-node 4 --query-node 5 --index-node 8-15 \
    --warmup-seconds 2 --find-peak 100 --trial-seconds 3 --peak-factor 0.7 --seconds 130 \
    --event 4:kill:1,20:start:1,28:pause:2,33:resume:2 \
    --event 38:drain:0,38:start:0,38:drain:5,38:start:5,38:drain:4,38:start:4,54:slow:3,68:rebuild:0
benchmarks/plot.py timeline FILE --output faults.png
```

By default each node holds the whole index; those runs have the seeds 615, 620 and 621. The fan-out runs add
`VLAKE_INDEX_CACHE_LIMIT=170MB`, `--cache-root DIR` and `--event 78:slow-disk:4`, so that the nodes refine from their disks, and have the seeds 616, 618 and 619.

![The p99 of each second in the third run of each set-up, whose worst 5 s are the median](faults.png)

Three runs each. For an event, a cell gives the worst p99 of one second, in ms.

| | Whole index | Fan-out |
| --- | --- | --- |
| Offered a second | 8,050; 6,300; 5,950 | 2,012; 2,800; 1,925 |
| No event | 65; 86; 71 | 61; 101; 70 |
| A node is killed | 80; 102; 78 | 90; 414; 116 |
| It leaves the view, 10 s later | 82; 111; 70 | 78; 379; 201 |
| It joins again | 170; 86; 87 | 79; 184; 133 |
| A node is paused for 5 s | 157; 99; 79 | 82; 5,014, which are its own timeouts; 134 |
| A rolling restart of three nodes | 177; 121; 93 | 153; 395; 136 |
| A node is stopped 80% of the time | 143; 152; 155 | 131; 360; 166 |
| It is still degraded, and a rebuild begins | 148; 147; 169 | 174; 397; 164 |
| A disk takes 10 ms more for each read, while the next generation is loaded | No disk | 395; 489; 272 |
| The rest of the rebuild, and the swap | 165; 101; 148 | 144; 598; 446 |
| The generation was published at | 98; 95; 104 s | 93; 117 s; not within the run |
| **Worst 5 s of the run** | **154; 138; 149** | **319; 485; 378** |
| p99 of the run | 118; 115; 110 | 131; 326; 243 |
| Refused | 2.1%; 0.3%; 5.2% | 30 searches; 16%; 0.2% |
| Recall@10; cross-modal, the lowest | 0.974; 0.971 | 0.977; 0.974 |

**No search failed on another node, but every run misses the latency target, and every run refused some searches.** Only those that had been
sent to the paused node (11 to 61) timed out. No answer had a deleted or repeated row, or an old snapshot, and the final checks found no problem.

The slow seconds are [those in which nodes have no idle CPU](../replica-choice.md). Five nodes at 70% of the peak of six run at 84% of their own,
and a load, a calibration or a slower host takes the rest. The peak is measured first, in trials of 3 s, and searches
[get costlier](../flat-queries.md) as the load deletes their results. The second fan-out run found a peak of 4,000, and was saturated for most of its time.

## Faults of a sharded table on real machines

The [sharded table](cluster.md#a-sharded-live-table) of 2.5M x 768 on 8 query machines, without zones, so that each shard has two owners.
Commit `7306dec` served 9,000 searches a second beside writes and a rebuild, in one run of 330 s and one of 100 s. The peak of this set-up was not
searched for. An earlier commit served 16,000 a second on 7 of the machines.

```sh
vlake-bench live --loaded --rows 2500000 --dimension 768 --address NODE,NODE,... --rate 9000 --seconds 330 --client-threads 6 --recall-samples 200 --random-deletes
```

| Event | Worst p99 of one second, ms |
| --- | --- |
| None; a typical second | 55 |
| A node is killed | 186 |
| It joins again | 126 |
| A node is paused for 5 s | 203, without the searches that were sent to it |
| The nodes load and calibrate the next generation | 124 |
| The swap | 100 |

**No search was refused, and none failed on another node, but the worst 5 s have a p99 of 164 ms, and of 116 ms around the swap.** Other slow seconds, of up to
186 ms, had no event. The p99 of the runs was 81 and 77 ms, and recall@10 was at least 0.981 in each class. The rebuild filled the link of the one
MinIO server, and the index lag had a p99 of 4.0 and 2.9 s.

## Overload

One query process of 2 cores and an index process of 4 on an idle machine, with a directory store in memory. The command finds the peak rate, offers
three times that for 10 s and then 70% of it, first of searches and then of appends of 1,000 rows. The calls that were not accepted got 429.

```sh
vlake-bench live --store DIR --rows 4000000 --query-node 0-1 --index-node 2-5 --rate 3000 --find-peak 100 --trial-seconds 3 \
    --overload --no-rebuilds --random-deletes --seconds 10 --seed 1604
```

| Calls | Peak, a second | Accepted, % of the peak | p99 in the first second, ms | Worst p99 of a later second, ms | Refused in the second after the overload | Refused later |
| --- | --- | --- | --- | --- | --- | --- |
| Searches | 5,063 | 96 | 114 | 38 | 3 | 0 |
| Appends | 157 | 119 | 799 | 1,524 | 22 | 0 |

The command also repeats the appends on a new table, as `appends_to_new_table`.
A table that grows severalfold within a minute has no steady capacity for appends: they get 429 whenever it has
[outgrown its model](../../docs/format/build.md#pending-writes), until the next rebuild is published. [Defer](../../docs/api.md#bulk-loads) such a load.

## A rebuild under saturation

25M x 64 on one query process of one core, which has as many index bytes for each core as 100M rows on 4 cores. This is the
process's first swap, in which [page faults](../busy-rebuild.md) are most of the load's CPU time. One run each, on a busy machine, and
before the disk cache's writes and the planning of a calibration moved to background threads.

```sh
VLAKE_MEMORY_LIMIT=14GiB vlake-bench live --store DIR --rows 25000000 --file-rows 250000 --adopt float16 --s3-latency \
    --query-node 0 --index-node 1-15 --random-deletes --rate 2500 --seconds 200
```

| Offered a second | Build | Load | Calibration | In all | Answered a second: during the build; during load and calibration |
| --- | --- | --- | --- | --- | --- |
| 50 | 57 s | 30 s | 2 s | 89 s | All |
| 2,500 | 60 s | 89 s | 23 s | 172 s | 1,590; 1,390 |

A saturated process of 4 cores loads 150 MB/s at 64 dimensions and 95 MB/s at 768. In its second swap it loaded and calibrated the
2.7 GB of this table in 14 s.

## One viral topic

With `--viral-fraction 0.8`, four of five in-distribution searches are about one topic, whose results the load also deletes.
Fan-out as under overload, at 70% of the peak for 30 s. Two runs:

| Peak | Offered | Refused | p99 ms of the run; of the worst 5 s | Recall@10; cross-modal | Answers that waited for the store |
| --- | --- | --- | --- | --- | --- |
| 3,000 | 2,100 | 16% | 418; 479 | 0.995; 0.978 | 3.2% |
| 2,000 | 1,400 | 0 | 247; 319 | 0.994; 0.975 | 3.8% |

One search probes over 100 clusters in many shards, so no node becomes a hot spot. But each delete of the topic's results makes its searches
costlier, and they are rescored from the data files. The [journal](../query-path.md#shard-maps)
compares the two shard maps.
