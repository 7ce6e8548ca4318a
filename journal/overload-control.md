# One deadline, and one queue for each resource

**Problem.** Overload control had 14 mechanisms and over 70 constants, and none enforced the promised 3 s. Each finding
had added a rule, and the known violations grew from four to six. Two of them were rules that misfired: a restarted node
refused searches because its compute pool had been 25 ms late, and pinned searches and batches had no age limit at all.
No test could show an overload of the CPU, because work took no simulated time.

## The simulator first

A machine can now have one core. Its tasks and its two compute pools share that core by stride scheduling, with the
kernel's weights. The code reports vector components and bytes at four places through a thread-local counter, which
costs one addition. Each network interface is a FIFO queue with a bandwidth.

| Option | Verdict |
| --- | --- |
| Charge the real CPU time of each poll | Not reproducible from a seed. Not built |
| Charge only pool jobs | Most searches run on the I/O threads. Not built |
| A fixed time for each poll, and a time for each reported value (chosen) | A refusal has a cost too, so goodput can fall |

**Wrong guess:** that one price for a byte would do for any size of request. With appends of 20 rows at 10 µs a byte, the
checksums of checkpoints took seconds, and the run measured the model instead of the system (84% goodput). Appends of 300
rows at 1 µs a byte gave 98%.

## The deadline

A call has 2.9 s from its arrival, and is dropped then. Three things needed care.

| Question | Choice | Why |
| --- | --- | --- |
| How much longer does larger work get? | The larger of 2.9 s and a pessimistic estimate of its own work: 100 ms a read, 64 MB/s for scans, 1 MB/s for bodies | A sum would give a search with ten column reads 3.9 s |
| What about work of unknown size? | Twice the time that decoding a body has taken counts as work | A small Parquet body can expand a thousandfold, and would otherwise fail on every retry |
| What about a pause of the process? | It does not count | A writer that is paused across a GC round must still stage its file again. The first version failed that test |

The first value was 2.7 s. Failing is the last resort, so it is now as late as the promise allows.

## The queue

New work waits once, behind started work, until its resource has room. For the CPU that means that the runtime has run its
other ready tasks and that fewer than two jobs of searches for each thread are in the compute pool. The old probes measured
the whole pool, so indexing on a restarted node refused searches that never used it. An unloaded node sends one search in 16
for each thread through the queue, which replaces the timer task that watched the runtime.

The rule for shedding went through four versions. All figures are from the simulator: one node, searches of 2.5 ms,
three times the peak for 10 s including its onset, one seed (`cargo test -p vlake-sim overload -- --show-output`).

| Rule | Goodput, of 408/s | p99 ms | What was wrong |
| --- | --- | --- | --- |
| CoDel on the waits of requests that leave: target 40 ms, interval 200 ms | 402 | 129 | A resource that stalls lets nothing leave, so detection came late: a search on a full link took 1.18 s |
| Also feed it the expected wait of arrivals | | | Not measured by itself. It fixed that test. A burst on an idle node was still shed after 240 ms |
| Shed only while arrivals exceed starts; interval 160 ms | 403 | 102 | The onset still set the p99 |
| Begin at twice the target, on the expected wait: target 35 ms, interval 120 ms (chosen) | 403 | 43 | |

The last step is a hysteresis, which I had set out to delete. Without it, one number must be both the delay that a node near
its peak may reach and the delay of an overload. The old queue had three levels and two timers for that.

A later run of the restart test refused one search at a third of the capacity. At 120 searches a second, the window for the growth
held two arrivals, so its sign was noise. The window now covers at least 8 starts, and the growth must exceed 4 requests. The figures
on this page were measured before that change.

| Overload, chosen rule | Peak a second | Goodput | p99 ms | Last refusal after the overload, ms |
| --- | --- | --- | --- | --- |
| Searches on the I/O thread | 408 | 403 | 43 | 0 |
| Searches on the compute pool | 392 | 388 | 47 | 0 |
| Pinned searches | 400 | 392 | 72 | 0 |
| Searches whose owner is saturated | 410 | 410 | 86 | 0 |
| Appends, CPU | 120 | 116 | 569 | 63 |

**Not one queue after all, in two places.** A scan of seconds shows up in no delay until many have started, so its predicted
cost is counted from its start and the excess is refused at once. And appends have their own lanes of the same queue: in one
FIFO with the searches, an overload of searches would refuse two thirds of the commits.

## Memory that blocks

An `exact` batch held the budget for results for 40 s, and every search with a large `k` waited behind it. Bounding the wait
alone would have turned those into refusals on an idle node. `exact` now has its own budget, and each request budget has a
further share that only small requests can use, because a large upload blocked small ones in the same way.

## On real processes

`vlake-bench live --overload` on 300,000 x 64 rows, one query core and two index cores, 10 s of overload, one run, on a shared machine with
a load average of 30 to 55. Searches kept 115% of their peak of 2,906 a second with a p99 of 39 ms, 2 were refused in the second after
the overload and none later, and none was refused at 70% through 6 rebuilds. Appends kept only 35% of their peak of 176 a second, and
recovered at once. The first refusal of most seconds came from the index's gate, after the write had been decoded and stored. The table grew throughout,
so the run does not tell wasted work from a falling capacity. The benchmark now measures the peak again afterwards.

## Reads that overlap

Each read had added 100 ms to a search's own work, so 40 concurrent reads of a rescoring made its deadline 4 s. Tracking the longest chain
of dependent reads would be exact, but a congested store serializes the reads, and the deadline would grow with the congestion. A read now
counts as a sixteenth of 100 ms, plus the share of 100 ms that its buffers take of the node's read budget. The second term lets a search
finish on a node whose memory holds one read at a time.

A search that reached its deadline got 429 only if others were waiting for the store at that instant. Under rescoring through a full link,
3 of 4,000 got 503. It now gets 429 if any read has had to queue during its life.

## The known violations, measured again

All on an idle machine of 8 cores.

| Case | Result |
| --- | --- |
| Rescoring and a rebuild fill the link | Before the changes above, no search took over 3 s and 3 of 4,000 got 503. Afterwards none did. |
| A rebuild writes to the disk of a directory store | Not reproduced: on 2.5M x 768 through three rebuilds and their garbage collection, the slowest write took 0.46 s. The first run had four times the rows, which that machine's disk did not hold. |
| Nodes restart behind a link of 200 Mbit/s | Not reproduced with the same seed, or with another. The first run had shared an overloaded machine. |
| Appends through 12 nodes | [Reproduced less often, and fixed](write-admission-by-the-committer.md#twelve-nodes-on-one-slow-link). |

The overload benchmark had appended copies of one file to a new table. That table grew to 6 million rows within a minute, and stopped accepting
appends for seconds whenever it had four times the rows of its model. So appends at 70% of the mean rate were still refused 5 s after the overload. Pacing the
writes over the rebuild would need its duration, which varied twofold between builds. The benchmark now appends new rows to the loaded table.

## The rules and their thresholds

- **Deadline.** A call has 2.9 s from its arrival, for all its waits together. It gets more only if its own work is
  larger: many store reads, many uncovered rows, or a body of several megabytes. Each vector of a batch has its own
  deadline, and `exact`, `add-files`, `verify` and `gc` have none. A sync is an `add-files` of its source, and a `flush` waits for
  [bulk writes](../docs/api.md#bulk-loads) while they are being indexed. The [known issues](../docs/known-issues.md) list the calls that still take longer than [promised](../docs/guarantees.md#promises).
- **Queues.** New work waits in one queue for each resource, behind the work that has started and the calls of peers.
  A queue answers a burst of up to 1 s of work. It sheds, like CoDel, when its delay stands and it keeps growing, and then
  holds the delay at its target: 35 ms for the CPU and the peers, and 0.4 s for cold reads and the decoding of writes. Near the capacity, a delay of up to
  six times the target may stand for 2 s before the first refusal, and background work pauses meanwhile.
- **Costly searches** are those whose predicted CPU time is over 5 ms and four times the node's mean, such as a rare conservative search or a large `k`, and those that open 8,192
  clusters or load a filter's column. They run in slices of about 0.5 ms, or of one shard, on their coordinator and on the owners. Other searches go first, but leave them a quarter of a saturated node.
  Among them, the one with the least CPU time goes first. A node admits 0.5 s of their work for each thread, and at least eight of them, and answers 429 to more.
- **Long scans** of uncovered rows are costly too, and share that limit. They count half as much.
- **Scans of all data files**, for `exact` or a pending attribute, take at most half of a node's concurrent searches. More get 429.
- **A 429 for a search is delayed by 0.3 s**, so that a load balancer that counts requests in flight does not prefer the node.
