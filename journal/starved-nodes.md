# A node on cores that other processes saturate

## Problem

The history check with fan-out failed on a machine of two cores: a node was not ready 60 s after a fault. The check runs four nodes and
its clients, so those cores are saturated. The question was whether the test or the product was at fault.

It did not reproduce on two cores of an AMD EPYC (3 of 3 runs passed), but did on one. `/readyz` named four possible causes in one
message, so the first step was to make it name the actual one.

| One core, runs | Result |
| --- | --- |
| 2 of 4 | A restarted node was still loading its shards after 60 s |
| 2 of 4 | A node had not exited 60 s after `SIGKILL` |

## Causes

**A starting node loaded its shards on `SCHED_IDLE` threads.** That priority [protects searches](build-priority.md), but a node that is not
ready has none. Such a thread gets 0.3% of a core against one other thread, and less against twenty. The node is ready only when nothing is
left to load, and the table's deltas and rebuilds added loads faster than it completed them.

**A killed process ends only when each of its threads has run once more,** and the last one frees its memory and then its ports. We infer
that this was a starved idle thread: the node's log had ended, and the failure went away with the policy. No kernel trace was taken.

**Wrong guess.** The health monitor was the first suspect, because it takes a late wake-up for a slow machine. The logs of the run that we
searched had no change of health.

## Options

| Option | Verdict |
| --- | --- |
| A longer timeout in the test | Rejected: it hides a node that stays out of a cluster for as long as its machine is busy |
| Wait only for the loads that were due at the start | Not built: after a swap the node would be ready with a cold index |
| Foreground priority for the query engine's jobs until the node has its own shards | Chosen. A search that is sent to a node before it is ready now competes with its loads |
| Leave `SCHED_IDLE` before the process ends | Impossible: it needs privileges, and `SIGKILL` runs no code |
| No `SCHED_IDLE` in a process with fewer than four cores | Chosen. Its gain was measured on six cores, and comes from the choice of a core for a waking thread |

The two changes were measured together. On one core, both of two complete runs passed through all faults. One of them had no violation. In
the other, one call took 6.6 s, which the check reports: one core is too little for four nodes with a deadline of 3 s.

A killed node with four or more cores can still linger while other processes saturate all of them.

## Readiness under constant maintenance

The check later failed in the same way on three or four busy cores. A node was ready only when its plan had nothing left to load, and that included the runs of pending folds and generations, and each
change of the grants as the overlays grew. It then waited up to 30 s more for the same condition. It now waits until it serves each of its *current* shards, which needs no moment without loads.
An index node does not commit a generation before the query nodes have loaded it, so a swap does not leave it cold. `new_node_is_ready_while_it_loads_the_next_generation` holds the pending reads forever.

Five runs of the unchanged check then passed at a load average of 60 to 110: one on two cores, and two pairs that shared four cores with other tests. One earlier failure, in which searches missed their deadline, did not recur, and its cause is unknown.

## Two cores beside compilers

In a run of `cargo test --workspace` on two cores, this check failed with 111 late calls. Those that the report lists were searches. Compilers shared the cores, at a load average of about 100. They had `nice 19`, but that has no effect between
sessions while the kernel's `sched_autogroup_enabled` is 1, so each session got an equal share.

The late calls formed two periods. The second began when 32 processes started to remove 320,000 files from the same disk, and had waits in the store's queue. In the first, one node that had restarted with a corrupt cache spent up to 2.9 s in the
seed round of its searches, while one of its two peers was down or cut off. That matches the known issue of nodes that are short of CPU, but no profile shows why only that node was affected.

The same binary passed three of three runs once its session had priority on its two cores. They used 244 to 388 s of CPU in 133 to 204 s, so the check needs nearly all of both.
