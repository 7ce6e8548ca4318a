# Zones, and what bounds a search on many machines

**Problem.** A billion rows on 32 nodes took 50 to 65 calls a search and had a p99 of 412 ms. With rendezvous hashing every node
calls every other, and the largest share was 1.6 times the mean.

## Options

| Option | Verdict |
| --- | --- |
| Two groups by the parity of the address's hash | Stable, but 16 nodes often split 6 to 10. Not built |
| Two groups by rank among the members | A lost node moves another one between the groups, and some shards lose both replicas. Not built |
| Equal shares without groups | A change of membership moves shards between bystanders, so a shard can lose both loaded replicas. Not built |
| Rendezvous hashing with stratified scores | Computed: the largest share falls only from 1.30 to 1.22 times the mean. Not built |
| Zones that the operator names, and two replicas among them | Built first. With three zones, a third of the shards are outside a search's zone |
| Zones, with one replica in each and equal shares | Chosen. Shards move only inside the changed zone, and the others have them loaded |

The flag has no default, because a node cannot know its zone, and a zone for each node would copy the whole index to each.

## What it gained

The shares were 1.29 to 1.36 GB on 16 nodes, and 6.3 to 6.8 GB on 32. The preference for the own zone, measured by switching it
off on the same placement, at 10,000 searches/s for 5 s:

| | Calls a search | p50 / p99 ms |
| --- | --- | --- |
| 100M rows, 16 nodes: without (2 ms batches); with | 26; 22 | 77 / 224; 62 / 165 |
| 1 billion rows, 32 nodes: without; with | 51; 45 | 92 / 249; 72 / 180 |

I expected half the calls, and got 11 to 19% fewer: the old choice among replicas already avoided many nodes. The latencies prove
nothing. The same settings gave 109 / 297 ms 90 s earlier, and every trial of that series tended to be faster than the one
before it. The recall monitors may be the cause: each starts with 8 times its share, and their cost on peers is only estimated.
Requests came to 145 KB a search at 2,000/s, against 82 KB at 10,000/s. No run without zones succeeded for comparison.

The other settings on 32 nodes, in the order of the trials, lie inside that drift too. None was changed.

| Setting | p50 / p99 ms |
| --- | --- |
| No batching; batches of 2 ms; of 8 ms | 110 / 326; 90 / 229; 81 / 183 |
| A hedge after 2 medians with a penalty of 50 ms; after 8 medians | 90 / 224; 79 / 191 |
| The defaults: 4 ms, 4 medians, 500 ms | 72 / 180 |

## What is left

At 2,000 searches/s a round takes 10 ms and a probe 30 ms, and the p99 with writes is still 148 ms. My reading is that a search
which meets a commit waits for MinIO's pause, and after a delete or a delta runs again. So fewer calls cannot reach 100 ms. Two
changes that I would try next:

- A search that arrived before a node heard of a commit's pause may answer from the older snapshot, if the entry proves to be that
  committer's. That removes most repeats.
- An owner scans the best cells in the round that opens their cluster, and returns only the cells above a threshold. That removes
  a round and most bytes.

## Overload in the network

Beyond the peak, calls took 85 ms while the threads kept up, so admission refused too little. After 1 s a search falls back to the
store, whose reads share the same link. 4 nodes fell from 4,500 answers a second to 1,900 at 8,000 offered. 16 nodes at a search effort
of 4 lost their heartbeats, and committed nothing for 3 minutes.

The first fix, which [a window has replaced](fan-out-overload.md): a node ran at most 64 searches while its median call takes over 50 ms. One slow peer does not move the median.
In `searches_that_would_queue_in_the_network_are_refused` the slowest answer falls from 1.14 s to 0.33 s, and no search reads the store.
The median rises by 1/128 a call, so the rule needs a few hundred calls to engage: a first version of
the test, with 1,000 calls a second and a median that began at zero, reached the fallback before that.

### The check on real machines

The budget allowed 30M rows on 8 nodes, not 250M on 16. At 25,000 searches/s for 290 s, the nodes answered 8,650 a second and
failed none, 1% of the answers read the store, and a rebuild took 207 s against 202 s at 7,000/s. The effort stayed at 1.

The run does not show what each fix gains: the old binary did not run at this size, and the counter of refusals does not say which rule
refused. Two results were worse than I expected. At 7,000/s, 2.8% of the searches were refused, in bursts throughout the rebuild; in the
20 s without writes, 6,000/s had no refusal and a p99 near 90 ms, although the rebuild went on. And every calibration under load timed out, so
a busy cluster's new generation inherits its effort. Appends took up to 6.2 s, and the index lag had a p99 of 8.8 s. I found none of the causes
then; [the fan-out](fan-out-overload.md) and [the store](store-pacing.md) have the later work.

The read-only clients lack the writer's history, so their checker reports the appended rows as uncommitted. They shared one seed, and
so sent the same query vectors, at different rates.

## A first rehearsal of the large run

100M x 64 as 400 float16 files, with two zones of 4 query machines, 3 index machines, and MinIO on 8 machines of 4 cores in sets of 2 drives without
parity. It was stopped after 13 minutes, in the training of the first build.

| Finding | Consequence |
| --- | --- |
| A probe by listing took 90 to 155 ms, because it visits every drive | Probes are [reads again](key-locks.md) |
| `add-files` validates all files through one node, and took 9 minutes for 12.8 GB | Open. It should spread its calls over the nodes |
| One store machine moved 150 to 250 MB/s each way, while each index machine received about 30 MB/s | Open. The likely cause is that MinIO reads whole erasure blocks for the small ranges of the samples. The large run needs another store, or larger reads |
