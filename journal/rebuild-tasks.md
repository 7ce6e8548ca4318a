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
suits every store, and [the pacer](store-pacing.md) finds one that keeps vlake's own requests fast.

## Merges and folds

Fixed tiers of 4 give up to 27 deltas at the production size, and tiers of 8 about 40. Instead,
nothing was merged until there were more than 12 deltas; then the contiguous window was merged that
multiplied the size of its largest run the most. That wrote too much at the production size:
[write amplification](write-amplification.md) has the current policy.

## Steps of thousands of tasks

Each node listed all claims every second, and at once after each lost claim. At 4 billion rows a step has 9,000 tasks, so a listing has up to 18 pages. In a step of 128 tasks or more, a node now begins with a share
of its own, and lists every 20 s until that is done. Four nodes then made 300 claims and 36 listings for 300 tasks. The old order was not counted in that test. Every node still reads every marker, because it needs all outputs.
