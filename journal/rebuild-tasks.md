# Sharing a rebuild among index nodes

## Problem

A rebuild takes up to 40 minutes on many machines. Any of them may die or pause, the one that began
it included, and the only coordination primitive is put-if-absent.

## Options

| Option | Why it was not chosen |
| --- | --- |
| A coordinator hands out tasks by RPC | It needs failover and a durable task table, which is the store again |
| Tasks by rendezvous hashing, no claims | Idle nodes repeat the tasks in flight at the end of every step |
| Claims that name their node, judged by membership | A live node whose attempt failed, or that lost the store, keeps its claim |
| Markers as catalog commits | Thousands of log entries for each rebuild, which are never deleted |

These were rejected on paper, not built. The choice is an empty claim object that its owner puts
again while it works, and that others time with their own monotonic clocks. A crash, a pause, a lost
store and a failed attempt then all look the same. `docs/format/build.md` has the protocol.

No node is the coordinator: each runs the same straight-line sequence of steps, and a step returns
all its tasks' outputs wherever they were computed. A test stops the first node at each of its
writes in turn, and requires a second node to publish the same build.

## Details that were not obvious

- **A marker must be synced by its reader.** Training is not bit-reproducible across machines. If a
  power failure undid the `model` marker while spills of that model survived, a second model would
  be merged with them.
- **A stall is judged from the store.** A timer since the last completion that a node has seen would
  make a node that wakes from a long pause abandon a healthy build. It compares two marker counts.
- **The base snapshot expires.** With a retention of 60 s, the file list of the snapshot that began
  the build is collected long before the end. Each page of files is read from the current head.
- **Claims cost too much for small tables.** Each step adds a listing, a claim and a marker, about
  100 ms on S3. Small builds run on the leader without them, through the same step runner.
- **Spills are twice the size of the index**, and the test disk syncs 230 MB/s, so storing them would
  take longer than computing them. A lone index node keeps a short build's spills in memory. This
  gain is computed from those two figures; it was not measured by itself.

## A limit on the row rate

`--max-rebuild-row-rate` spaces the starts of a node's tasks. At 400 rows a second, a rebuild of 1M rows published after 2,544 s,
which is how the 40-minute rebuild is tested. Its gain for other requests was not measured. It is off by default: no fixed rate
suits every store, and [the store limiter](store-limiter.md) finds one that keeps vlake's own requests fast.

## Merges and folds

Fixed tiers of 4 give up to 27 deltas at the production size, and tiers of 8 about 40. Instead,
nothing was merged until there were more than 12 deltas; then the contiguous window was merged that
multiplied the size of its largest run the most. That wrote too much at the production size:
[write amplification](write-amplification.md) has the current policy.

## Steps of thousands of tasks

Each node listed all claims every second, and at once after each lost claim. At 4 billion rows a step has 9,000 tasks, so a listing has up to 18 pages. In a step of 128 tasks or more, a node now begins with a share
of its own, and lists every 20 s until that is done. Four nodes then made 300 claims and 36 listings for 300 tasks. The old order was not counted in that test. Every node still reads every marker, because it needs all outputs.

## What grows with the table

These changes followed from reading the steps at 1 and 4 billion rows of 64 dimensions, and from one build of a billion rows. Their figures are counts from the formats, not measurements.

| Problem | Change |
| --- | --- |
| Scratch objects stayed until the publication, because a late attempt might read them. With the cell map, the store then held 433 bytes a row: 65 of samples, 88 and 152 of spills, and 128 of index | The leader deletes them after their step, which leaves a peak of 280. An attempt that misses an input checks for its task's marker before it reports damage |
| All nodes waited while one uploaded the cell map, and the leader read it again before the first delta | The leader uploads it during the calibration, and keeps it. Overlapping that step with `assign` was tried first, but a killed node then left three claims in place of two |
| A node's tasks shared its threads equally, so all uploaded together while the threads were idle | Only `2 + threads / 4` of them encode at once |
| `finish` made 1.4 million reads of 110 KB, up to 2,000 at once on a node | A merge gives its jobs 192 MiB and its reads the rest, and reads a shard's part of a spill in one request if that fits. A node has at most 16 such reads in flight for each thread |
| A lone node wrote as many spills as a cluster, and each costs every shard two reads | A step has at most 4 tasks for each that the nodes run at once, unless memory needs more |

The number of reads still grows with the square of the rows: each of 954 shards reads each of 1,080 spills at 4 billion rows, with two more requests for its directory. The leader alone builds the id index, in runs of 4 million rows.

## The steps as built

Scratch objects go after their last step, so the store holds at most one copy of the entries beside the new base runs, or two during a merge pass. The progress object is replaced every second. A node abandons a build whose parameters have a count of zero or above 2^30.

- `sample` reads slices of a range of rows, and keeps each live row with the same probability. `placeholder` writes a constant vector to train on.
- `queries` chooses sampled rows and live searches while the model is trained.
- `partition` transforms some samples and sorts them by branch: the nearest in round 0, and then that of the nearest cluster. `branch` trains clusters from those of the previous round, then groups and encodes their centroids.
- `cell-assign` uses the cell map of the previous pass, if there is one.
- `merge` merges a range of shards from adjacent spills while there are more than the fan-in. The ranges keep its output at about 8 GiB at most.

`extend` is skipped for fewer rows than one task's. `catch-up` rounds
repeat while they have over four tasks' rows and shrink by a quarter. The leader adds the last deltas itself.

`partition` and `branch` alternate for three rounds. A table with a single branch has no `root`, `partition` or `branch` step: `model` trains everything.
Two kinds of build run on the table's leader alone and write no claims or markers: one of at most
64 MiB of `f32` values, and one that a cluster's only index node begins if its spills fit in that
node's memory and in 256 MiB a thread. With int64 ids and memory to spare, their samples and spills
stay in memory too. After a crash such a build starts its steps again.

A node starts a task while it puts the claim, and cancels it if the put is rejected. It renews the claim every third of the timeout. In a step of 128 tasks or more, its first tasks are those whose index, modulo the number of index nodes, is its rank.

A node also writes a marker every 10 minutes while its jobs complete, or while it waits for its rate limit, for
another build or for the query nodes. The cause of an abandonment is recorded in the catalog, and so is an error that repeats for 15 s without progress.
