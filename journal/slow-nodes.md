# Nodes that are slow, but alive

**Problem.** At 70% of the peak, a node that was stopped 80% of the time raised the p99 to 205 ms, and to 1,114 ms with
fan-out, and a tenth of the searches were refused. Hedging cannot help the searches that such a node coordinates. A load
balancer that counts requests in flight still sends it over 1% of them, and its fast refusals attract more.

| Option | Verdict |
| --- | --- |
| A load balancer that weighs latency | Fixes the benchmark's client, and no user's |
| Fail `/readyz` while refusing searches | Near the peak, one node's withdrawal overloads the others |
| Fail `/readyz` on a signal that load does not cause (chosen) | The lateness of a sleeping thread, and the time in slow disk reads |

A cause that all nodes share, such as CPU throttling, must not take them all out of service. So nodes announce the state, and
one withdraws only while at least two thirds are healthy. Peers avoid it in any case.

Detection took 170 ms for a slow disk. The worst second of the slow node was then 105 ms, and 97 ms
with fan-out, without a refusal; at a higher rate it is 161 ms. Part of that gain belongs to the client, which now routes by `/readyz`, and to
[the shared reads](stalls.md); they were not measured apart.

The claim that load does not delay a sleeping thread was wrong at first. On one saturated core each sleep of 10 ms took 20, and a
healthy node withdrew. Only a delay of 25 ms counts now.

**Left.** The searches that a node with a slow disk has already begun stay there, behind the scans that its peers have
abandoned: 12 of them timed out. [It now passes its own scans to their replicas](replica-choice.md#a-slow-disk).

## Refusals that attract the load

One run with the whole index refused 14% of its searches at 70% of the peak, in stretches of up to 40 s with a p99 near 65 ms. **Wrong guess:** that a
restarted node's recall monitor had raised the effort. The run's recall was as usual, and nine more restarts caused no calibration.

A node that has begun to refuse keeps its queue at 25 ms, which caps its requests in flight. A load balancer that counts those holds every other node
to the same count, and sends the slow node all the rest, so it never stops refusing. Before its first refusal, the same node would have queued for 50 ms and
got its right share. The run had no counters for each node, so that it had this cause is an inference. The reproduction has one node at a third of its speed,
at 12,000 searches/s, and a pause of three nodes that starts the refusals. One run each:

| A refusal takes | Refused a second afterwards |
| --- | --- |
| No time | 2,700 |
| 50 ms | 380 |
| 300 ms, for up to 128 a thread at once (chosen) | 130 |

A delayed refusal counts as a request in flight. Without the limit, an overload of all nodes would hold thousands of connections. The
[timeline](replica-choice.md#the-timeline-afterwards) still has refusals, up to 5%, so this was at most one of their causes.

## Hedges to owners that have loaded nothing

When a dead node left the view, the p99 was 963 ms. Its successors decline a shard until they have loaded it, unless no other
owner is left to try. A hedge counted the late replica as tried. So each hedge made the successor read the store, which made it
late in turn. The first hedge may now be declined, and a cold owner is asked only after another 250 ms. In two runs that second had a p99 of
84 and 224 ms; what remains is probably the successors' [page faults](stalls.md).

A second guess was that hedges multiply the load of a busy cluster. With the cores 90% busy, 0.5% of the calls were hedged, so no
budget for hedges was built.

## A cache disk that fails, and one that only seems slow

A study of faults left three leads.

| Lead | Cause | Change |
| --- | --- | --- |
| A disk that rejects writes raised the p99 from 100 ms to 250 to 540 ms, and the node logged nothing | Only a counter recorded the failures | Three failed writes in a row log a warning, and degrade the node until a write succeeds or none has failed for 5 s |
| Healthy nodes reported a slow disk on tmpfs, nine times in one run on shared cores | A read was timed by the wall clock, which includes its thread's wait for a core | That wait is subtracted. Linux reports it in `/proc/thread-self/schedstat` |
| With 100 ms for each read and no replica, a search took up to 2.1 s | It read its rows one after another, and never asked the store | After three reads of over 50 ms in a row, searches bypass the disk for 5 s |

Reading the scheduler's statistics takes a system call, as long as a read from the page cache. So a thread samples them at most once a millisecond, and again after a slow read.
The count of voluntary context switches would have been cheaper, but it cannot separate a real disk read from the wait for a core after it. A timeout on each read was rejected: on a busy
node it would send healthy reads to the store. None of the three was measured again on real processes by itself; the history check runs with a slow disk.

## A drain that ends within one health check

Where the other nodes already held the index, a node exited within 0.8 s of SIGTERM, and a load balancer that polled `/readyz` every 250 ms got 33 refused connections over three
restarts. A node now keeps answering for `--min-drain-seconds`. The last node of a role exits at once, because no other could take its requests, and a single local node should stop quickly.
