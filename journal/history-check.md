# The black-box history check

## Problem

The simulator runs the real node code, but not HTTP, TCP, the file system, an S3 server or the allocator, and it was
written with knowledge of the design. The guarantees also needed a check that knows only the documented API and runs on
real processes. It was written by a model that wrote no product code. [docs/testing.md](../docs/testing.md) describes it.

## Design choices

| Question | Choice | Rejected |
| --- | --- | --- |
| How to order writes | Every response names its snapshot, so each answer is compared with brute force on a model of that snapshot. | A linearizability search, which is exponential in the pending writes, and cannot use approximate answers. |
| Which row is a result, if ids repeat | The workload never uses one id twice at one position of a file, so `(id, row)` names the write. | Asking for a marker column on every search: the default search path would then never run. |
| Writes with an unknown outcome | Each has two bounds on its commit snapshot. Answers narrow them, and a partial or undone write contradicts them. | Retrying every write until it is acknowledged: atomicity would go untested. |
| "Never blocked" without timing | A fault is held until every available node has completed a write and a search. The 3 s limit is an option for quiet machines. | A latency limit in CI. On a machine at load 130, healthy calls took 5 to 12 s. |
| Clients of a paused node | They move on after 300 ms, and the late response is still recorded. | A client timeout, which discards exactly the answers that may be stale. |
| Rows missing from the index | A search for a row's own vector must return it, and a final sweep searches for every row. | Mean recall, which hides the loss of 1% of the rows; `exact`, which does not read the index. |

## Findings

No run returned a deleted, duplicate or stale row, or lost an acknowledged one.

| Finding | Evidence | Outcome |
| --- | --- | --- |
| A committed write answered 404 | The reply to a forwarded write was lost, and the table was dropped within the sender's 1 s timeout. Searches had returned the rows. 2 writes in 200 s with seed 12; 132 results with seed 16 and 8 clients. | Fixed: the writer looks for its operation before it reports the drop. Both seeds pass. |
| A false `data_loss` | A node lost the store for 12 s during a write with an idempotency key. GC meanwhile deleted the key object of its old snapshot. Seen once, on separate machines. | Fixed: the lookup restarts on the newest snapshot. |
| Searches waited 1 s in every round for owners that had lost the store | 3.0 to 3.7 s on healthy nodes in a one-way partition | Fixed: one fallback delay a search. The slowest call of the repeated run took 2.8 s. |
| Calibration delayed a publication when the index exceeded the caches | A build of 4,000 rows took 67 s, and one of 300,000 rows 124 s, on an overloaded machine | Fixed: calibration has a time limit. |
| `exact` searches delayed default ones on the same node | 2 million rows, 2 threads: 1.6 to 3.8 s with 2 to 4 exact searches running, and 1.8 s on another, small table | Changed: exact searches run in the background, within half of the read buffers. This run was not repeated. |
| Cold searches with `k` = 1,000 are slow with S3 latency | 4.1 s on an older generation of 50,000 rows; 3.1 s with `rescore` | See the last section. |
| An index node's memory grew during the soak | See below | Fixed: fewer blocking threads, each of which kept allocator pages. |
| Searches of the load generator failed with an unexpected end of file | 9 of 720,045 in the soak, on healthy nodes | Open. Probably a pooled connection that the server had closed as idle; not confirmed. |
| The disk cache keeps superseded generations until it is full | 2.8 GB for an index of 220 MB after a dozen rebuilds | By design; set `--cache-size` on a small disk. |
| A node whose clock is a day off cannot sign S3 requests | It answered 503 until the clock was right | A property of S3. |
| A forward jump of the store's clock expires snapshots early | A directory store, one hour back and then forward: snapshots expired after 0.7 s of 2 s. Answers stayed right. | A stated assumption. |

About 250 requests with edge cases and bad input, and a bit flip in every byte of a Parquet and an Arrow body, each gave
a right answer or a clear error. Of 237 cases of damage to stored objects (15 or more kinds, 5 seeds), none gave a wrong
answer, and every damaged index was rebuilt. One damaged log entry that a cold node must replay makes the
table answer `data_loss` until the object is restored. So did a checkpoint root, [at first](checkpoint-damage.md).

## Separate machines

Six nodes on 2-core virtual machines used MinIO on a seventh, with the clients on an eighth. Three more nodes shared a
directory on one machine. Each run lasted 200 to 230 s.

| Store | Faults | Answers | Result |
| --- | --- | --- | --- |
| MinIO | Partitions between nodes and from the store, both ways and one way; power loss and a pause of nodes; clocks a day ahead; a full cache disk | 15,633 | The false `data_loss` and the slow searches above |
| MinIO | The same after the fixes, with healthy nodes 10 minutes ahead | 14,738 | No violation |
| MinIO | The server killed, paused for 35 s, with 15% packet loss, with a full disk, cut off one way, and without power | 12,763 | No violation |
| Directory | 23 power losses in three runs, one of them with a full disk; a full disk in each run | 125,588 | No acknowledged row lost |

The power loss drops unsynced file contents, but any `fsync` on that machine saves all earlier creates and renames. So
these runs cannot reveal a missing sync of a directory; the simulator and the store's own tests cover that.

## Corrections of the check

A second reader approved the first two.

- The latency limit applied to `exact` searches, which the guarantee exempts. One reads each of 800 files from S3.
- About one in 100,000 searches for a row's own vector omitted the row, which mean recall allows. Such a miss now passes
  only if a search with `k` = 1,000 on the same snapshot returns the row, so a row that the index lacks still fails.
- The first run on separate machines counted the node with the wrong clock as one that reaches the store.
- The first corruption run reported every data file as deleted, because it never read them.

## Soak

`vlake-bench live --rows 500000 --commit-rows 100 --rate 200 --seed 77` ran against three query nodes and an index node
(`--threads 2 --memory-limit 2GiB`) on a directory in tmpfs, with a retention of 60 s and rebuilds back to back. Builds
shared the machine, whose load varied from 7 to 250. Resident sets are means over the preceding 7 or 10 minutes.

| | First run, 60 minutes | After the memory fix, 42 minutes |
| --- | --- | --- |
| Rows at the end; rebuilds | 860,000; 734 | 752,000; 671 |
| Answers; wrong; refused; failed | 720,036; 0; 0; 9 | 503,403; 0; 323; 5 |
| Recall@10; cross-modal | 0.972; 0.965 | 0.967; 0.978 |
| Latency p50; p99 | 3.4 ms; 31 ms | 3.2 ms; 189 ms |
| Index node, MiB | 472, 798, 911, 1,011, 960, 886 | 470, 617, 602, 562, 538 |
| First query node, MiB | 354, 416, 414, 415, 478, 587 | 338, 449, 515, 504, 477 |
| Open files of a query node | 37 to 59 | 39 to 50, and 87 at the highest load |
| Stored bytes a row | 1,020 to 3,140 | 1,130 to 3,940 |
| `vlake verify` | No problem | No problem |

- Latency followed the machine's load, not the time. In the first run, the median of each second's p50 was 2.6 ms in the
  first ten minutes, 6.2 ms at load 170, and 2.9 ms in the last ten.
- Stored bytes followed the rate of rebuilds, because each generation of the last 60 s is retained. They had no trend.
- Open files grow by two for each 1,000 snapshots: the directory store keeps handles of synced directories, at most 64.

## Second review

A second model that had written no product code listed the promises again. The check lacked five: a refused write
commits nothing, a reused key gets 409, a GC round expires a snapshot no later than promised, a dropped table's files are
deleted, and 429 needs a lack of capacity. All runs had `--small-thresholds` and `--latency-limit-seconds 3`, on six busy
cores.

| Seed | Store | Answers | Slowest call | Result |
| --- | --- | --- | --- | --- |
| 31 | Directory, with fan-out and 6 clients | 11,992 | 2.6 s | No violation |
| 32 | MinIO | 10,030 | 1.7 s | A dropped table's files stayed for over 180 s |
| 32, after the fix | MinIO | 13,067 | 2.9 s | No violation |
| 33 | Directory, with S3 latency | 6,021 | 1.7 s | No violation |
| 34 | As 31, beside a compiler on the same cores | 7,544 | 7.7 s | 4 searches over 3 s; no wrong answer |
| 34 | The same on idle cores | 13,098 | 1.2 s | No violation |

A collector that had not yet read a drop knew no retention, and waited for its longest interval, five minutes. The
simulator missed it because it always creates the table again. The slow cold searches of the first review did not recur,
but these tables had 20,000 initial rows, and that one had 50,000.

The slow searches of seed 34 were on one node, while its `exact` searches took 10 to 13 s. With 1 MiB of query memory, the
read of one file for an `exact` search reserved the whole read budget, although `exact` was meant to get half: a request
above a budget's capacity takes all of it. It runs at nice 10, so other programs starved it, and cold default searches
waited. A test that stalls the read confirmed this. Calibration and the recall monitor could do the same.

| Option | Verdict |
| --- | --- |
| Count an `exact` read as half at most | Not enough: a default search that asks for the whole budget still waits, and all others queue behind it. |
| A separate budget | Every share of the memory was in use, and a node without `exact` searches would lose that one. |
| Count any read as half at most, and give all background work one half | Chosen. A node whose single reads exceed its budget now runs two at a time in place of one. |

## Third review

A third model that had written no product code listed the promises again. The check lacked recall under skewed traffic
with deletes of the results, the snapshot listing, samples, `verify` while GC runs, the index objects of a dropped table,
and a load that keeps the nodes busy. [Long fault runs](long-fault-runs.md) has the results on the last commit.

| Finding | Evidence | Outcome |
| --- | --- | --- |
| `verify` answered 500 if its table was dropped and created again under it | Read in the code; no run hit it | Fixed, with a scripted race |
| A listing or sample of the newest snapshot answered 410 if that expired under it | The same | Fixed: 503 |
| Slow searches in the first 9 s of a run on separate machines, with 4 MiB of query memory | 6 searches of up to 5.1 s on `6d39c6c`, and one of 4.0 s in the repeat on `1594fab` | Left open |
| Slow calls with 16 writers, 16 searchers and 8 load clients on MinIO | On one 8-core machine (`6d39c6c`), 38 calls of up to 4.6 s, mostly commits. MinIO used 5 cores, and the median status call rose from 0.08 to 0.67 s. | Left open |

The check's limit was not changed, and both findings were [fixed later](shared-scan.md).

**The slow start.** A short run without faults had the same pattern, up to 2.1 s: the node read 60 MB/s in pieces of
400 KB, two at a time, and answered few searches. Those are data files, for `exact`, `rescore` and `columns`. Each read
takes half of the 256 KiB of read buffers, and one search queues up to 64 of them ahead of every other cold read. That is
inferred from the metrics. The next step is to let only one half's worth of data file reads into the queue, as for
background work. It would help the other searches, but not those that rescore.

**The saturated store. Wrong guess:** that MinIO only lacked cores. On a machine of its own the run was far worse, with
488 calls over 3 s and searches of up to 32 s, and the 90th percentile of a status call was still about 0.5 s. One search in 20
is `exact` and reads every file of its table, now through a slow virtual network. The product had also changed between the two runs. Why a search took
60 times as long as a status call was not found, nor why the nodes did not refuse with 429 sooner.

**A leak that was none.** In a trial soak on 60,000 rows, a query node's resident set grew from 115 to 188 MiB in 14 minutes. A
counting allocator showed 16 to 25 MiB of live memory, so the rest is free pages. The live memory grew by about 0.5 MiB a minute,
in sizes that match cached deltas and rescored vectors, whose caches are bounded.

The skewed traffic has not shown a recall below 0.98, also before the stop rule's change for deleted results. Its runs are
too short and its tables too small for that loss, which the recall tests and the live benchmark cover.

## Fourth review

A fourth model that had written no product code listed the promises again, while others changed the fan-out, the admission and
the freshness probe. The checks lacked these:

| Promise | Added |
| --- | --- |
| A search that meets a commit has the same results as a pinned one | The simulator compared no repeats at all, and the history check never repeated the skewed traffic. Both do now, the latter while the results are being deleted. |
| A file listing reads its `snapshot`, for as long as that is retained | A client that lists retained and expired snapshots |
| A drop with an idempotency key happens once | Every second drop is repeated on the next table of that name |
| Zones, and a node with a slow disk, change no result and block no other node | `--zone-count`, and a last episode in each round |

None of the additions found a violation. These came from reading and from the fuzzer:

| Finding | Evidence | Outcome |
| --- | --- | --- |
| `searches_that_would_queue_in_the_network_are_refused` passed only with the workload that its author had changed it to | 7 of 8 other link speeds, rates and warm-ups reached the store fallback, two without one refusal | The rule was [replaced](fan-out-overload.md). The test now runs four workloads, among them the one that had failed. |
| With the replacement, an idle node answered 429 because its owners were silent | At 50 searches/s, 142 of 150 were refused while the owners' reads hung, and calls took up to 4 s. A round kept its place in the window while it waited. | Fixed before the final runs: `silent_owners_cause_no_refusal_under_load` |
| An Arrow body of 848 bytes took over 6 GB | [Fuzzing](simulation.md#fuzzing) | Fixed |

The simulator and the history check had both passed with the second defect. Their clients wait for their answers, so few searches
pile up behind a silent owner; the new test sends them at a fixed rate.

Two trial runs on cores that compilers shared, at a load of 5 to 8 a core, broke the latency rules: an `exact` search outlasted the
retention, and with fan-out 13 calls took up to 3.8 s and 13 got 429. The setup with fan-out passed on quieter cores. On such cores a
killed node also kept its port for over 2 s.

**The final history runs** of this review all passed at the first attempt, with seeds and setups that were chosen beforehand.

| Setup that had failed in the third review | Then | Now |
| --- | --- | --- |
| Saturated MinIO on another machine | 488 calls over 3 s, up to 32 s | None, up to 2.1 s; MinIO used 91% of its 4 cores |
| Five machines, `--index-cache-limit 4MiB` | 1 call of 4.0 s | None, up to 1.6 s |

The seeds differ, and the earlier sizes of the machines were not recorded. The second setup also became easier through its fix: the
read buffers now have at least 4 MiB, where that flag had left them 256 KiB. The simulator and the engine's tests still use the small ones.

What these runs cannot show: the check's clients are closed-loop and it counts any 429 as a violation, so it never drives a node far beyond
its capacity. The known violations that remain were all found by open-loop benchmarks on slow links or by a bulk load. On separate machines
the slowest calls were writes while one node was cut off from the store.

**One of 100,000 simulator seeds failed** (30065475). An `exact` search read 57 data files in its 15 s, while its node made 523 reads of base
runs for background rounds, which by the log came from other nodes' recall monitors. With 4 KiB of buffers, background reads run one at a time. Each round has
its own turn in that queue, and the [shared pass](shared-scan.md) has one, where an `exact` search used to have 64. One turn for all
background rounds of a node gives the pass every second read. With it, all 100,000 seeds pass. Any change reorders a seed's events,
so the fix has its own test, `shared_scan_gets_every_second_read_beside_many_background_rounds`.

## Fifth review

A fifth model that had written no product code listed the promises again, while others added the admission of writes and changed the
queues of the fan-out and the memory of builds. [Long fault runs](long-fault-runs.md) has the results.

| Promise | Added |
| --- | --- |
| A write that got 429 commits nothing | Both models had treated it as an unknown outcome, and no run had produced one. Bursts of 64 appends of 4 MiB still produced none; bursts of 256 do. |
| A build that keeps its spills in memory loses no row | No simulated node had the memory for it, and each history run had two index nodes. A fifth of the seeds and one history setup now allow it. |

| Finding | Evidence | Outcome |
| --- | --- | --- |
| A search could wait forever for the round window, because a released permit woke only one waiter | Read in the code | Fixed |
| The repeat of a committed key queued behind other appends and got 429; so did large appends on an idle node | Read in the code | [Fixed](write-admission.md) |
| A delete took 3.5 s | Simulator seed 39003909 | [Fixed](commit-forwarding.md#one-limit-for-all-attempts) |
| 7 searches took 3.1 to 4.1 s | Seed 2002 on `236eb43`, with fan-out and 4 cores in place of 8 | Open |
| 10 searches got 429 | Seed 3003 on `841cf56` | Open |

**The slow searches** began when a generation was published in the instant in which two of three query nodes restarted with an old and a
corrupt cache. All three nodes were slow for 4 s, and writes took 0.1 to 0.2 s in place of 0.03 s. One further run of that seed each on
`0752457` and `236eb43` had the same rate and p99, and no call over 2.1 s; the seed does not fix the time of the swap. A script that forced
the coincidence 6 times on each commit, with far fewer deletes, showed no search over 0.3 s. The guess is that hedges and the
fallback to the store multiplied the work of cold nodes on full cores, with too few searches in flight for a refusal. Late searches have
since been [refused when most calls are late](fan-out-overload.md), which was not shown to cure this.

**The refusals.** The only index node restarted with an empty cache, and loaded its shards and resumed indexing on 2 threads. Two searches
were refused 0.2 s after its start, while it did not yet count as recovered. A refusal lowers the limit on the wait for the pool from 50 ms to 25 ms, and 0.2 s later one such
wait refused 10 more. Searches just before them took 1 to 3 ms. The rule is older than this review, and the setup is new. It was found after the
last benchmarks, which a change of the rule would have outdated. The next step is to refuse nothing for the pool's delay while few searches are in
flight, as the rules for reads and for peers already do.

**Writes beside a failing committer now take up to 2 s**, where they took 1.2 s: a sender waits a second longer for a committer that has just
stored an entry. The slowest calls of seeds 3003 and 3023 were such writes; those of the other local runs were not examined.

## The workload, faults and rules of a run

The history check's proxy also measures MinIO's own stalls: small writes that take over 0.45 s. They excuse no call, but the report of a failed call names the longest one that it met.

Three tables (`cosine` with int64 ids, `l2` with string ids, and a `dot` table that is dropped and recreated) have a
retention of 2 s. Clients append JSON, Arrow and Parquet, upsert and delete contended ids, register files and compact them, send invalid rows and
reused keys, repeat a drop with its key on the next table, list snapshots and the files of new and old ones, sample rows, and request rebuilds, GC rounds and `verify`. One client defers its writes, deletes some of their rows while they are pending, and flushes. They search with `k` from 1 to 1,000, `exact`, `rescore`, `columns` and batches, on the newest snapshot
and on retained, expired and future ones. A client that waits for 300 ms moves on to another node, and the late response
is checked too. It then repeats a write that has an idempotency key, and leaves the outcome of any other write unknown.

One client filters on an attribute or on the id, gets rows by id, and searches by id. The same rules apply to its answers, among the rows that match.

The first table also gets skewed traffic: Zipf's law over 20,000 queries with fresh noise, a fifth of them cross-modal.
One client deletes the results of such queries, so the most popular ones lose their neighbors again and again. It
searches while each delete is in flight, and repeats those searches on the snapshots that they read.

A round subjects a node to each of these faults, often with other faults on other nodes:

- SIGKILL, and a restart with an intact, empty, old or corrupt disk cache; SIGTERM; SIGSTOP
- no incoming peer calls, no outgoing ones, or neither; no store; no store and no peers; 30% of store requests failing
- a clock that is a day ahead or behind

It also pauses all nodes but one for longer than the retention, kills all nodes at once, and slows one node's disk. After the faults, a rebuild
has to publish while the writes continue. The clients then stop, and the check searches for every row.

With `--store-proxy`, each node reaches the S3 server through its own proxy, and a round ends with these faults, for 4 s each.
The first four hit all nodes at once, which must still answer every call in time.

| Fault | Effect |
| --- | --- |
| `lost-responses` | 3% of the requests take effect, and their response is lost or breaks off. |
| `cut-requests` | The server gets half of 3% of the requests, and the connection stays silent or closes. |
| `late-requests` | 3% of the requests arrive up to 5 s late, also after their sender has given up. |
| `throttling` | 20% of the requests get 503 `SlowDown`. |
| `partition` | One node is cut off halfway through its next conditional write. |

`vlake-history proxy` runs one such proxy by itself, for benchmarks.

| Name in the report | Rule |
| --- | --- |
| `NoLostRow` | An exact search equals brute force on the rows that are live in its snapshot. Any search has `k` results if there are `k` live rows. A deferred row is live from the next flush on, at the latest. Under `cosine` and `l2`, a search for a live row's vector returns that row, at the latest when it is repeated on that snapshot with `k` = 1,000. A listed snapshot has the writes that were acknowledged in it. |
| `SnapshotIsolation` | No result is a duplicate, deleted, replaced, from a later snapshot or from a dropped table. A pinned search or file listing reads its snapshot. A file listing's `deleted_rows` are the hidden rows. |
| `AtomicWrite` | For a write with an unknown outcome, one commit snapshot (or none) explains every answer. A write that got only 4xx, such as 429, is in no snapshot. |
| `Idempotency` | All repeats of a write get the same answer, and it adds its files once. |
| `Freshness` | A search, status, listing, sample or write sees every snapshot that any node returned before it was sent. |
| `Generation` | The generation is a function of the snapshot, and does not decrease. |
| `RepeatableSearch` | The same search on the same snapshot returns the same results on every node, alone or in a batch. Only an answer with `searched_snapshot` is exempt, and only a single approximate search of the newest snapshot may have that. |
| `ResultValues` | Results are sorted, and have the right file, row and columns. A distance is right within 0.00001, and an estimate within 0.01; under `l2` and `dot`, times the summed squared norms of the query and of a mean row. A sampled row has the bytes that were written. |
| `Recall` | Mean recall@10 is at least 0.95 for each table and query class with 100 queries or more. The skewed traffic is two classes of its own. |
| `Retention` | No snapshot expires within the retention period, a GC round 3 s after it does expire it, and none is answered after its expiry was reported. `verify` finds nothing during the faults. |
| `ImmutableFiles` | Data files keep their bytes. Registered files outlive their table. |
| `NeverBlocked` | A node that runs and reaches the store fails no call except with 429. Each fault is held until every such node has completed a write and a search. Some append of the bursts succeeds. With `--latency-limit-seconds`, only the appends of a burst get 429, and no call is slower, except `exact`, `flush`, `gc` and `verify`. |
| `Progress` | Every accepted rebuild request leads to a generation, all files get covered, tombstones retire, old snapshots expire, a dropped table's data files and index are deleted, and `verify` finds nothing. |
| `Protocol` | Every response has a documented shape, status and code. An invalid append gets 400, and a reused key 409. |
| `RowChanges` | On a table of its own, every scan has exactly the rows and values that the acknowledged updates, deletes by filter and upserts imply. |
| `ProcessHealth` | No node exits by itself, or exceeds `--memory-limit`. |

For each rule, a unit test changes a correct history so that it violates the rule, and expects the report.
