# Overload of a cluster that fans out

**Superseded.** [One peer limit](peer-limit.md) and [one deadline](overload-control.md) have replaced these rules. The collapse that they prevent is described here.

**Problem.** On 250M rows and 16 machines, an overload of searches stopped commits for 3 minutes. A rule was added afterwards (at
most 64 searches while the median call takes over 50 ms), but the collapse had never been reproduced.

**Reproduction.** 6 query nodes in two zones, an index node and 2 MinIO servers, each in a network namespace, with 4M x 64 rows
and `--index-cache-limit 560MiB`. `tc tbf` limits a query node to 40 Mbit/s each way, with a buffer of 1 s. The kernel had no `netem`, so
there is no propagation delay. The links carry about 400 searches a second. `vlake-bench live` offers 2,000, with writes and rebuilds.
The rule did not prevent the collapse.

## Causes

1. **64 searches are not a bound on the queue.** On a slow link, or with large searches, they are seconds of traffic. The commit,
   its pause calls and its put each wait in that queue, the forwarded commit times out, and direct commits race.
2. **The fallback to the store fed the overload.** A search that had used up its second gave every later call 10 ms, and then read
   whole clusters over the same link.
3. **That second included the wait for the probe.** A search that was repeated after a slow commit began with none of it left.
4. **The hedge delay lagged.** Its median moved by 1/128 a call, so a burst was hedged as a whole.
5. **Background rounds** of the recall monitor and the calibration read the store after 2 s at a busy owner.
6. **Commits, probes and pings shared a connection with the scans,** and so their queue of 256 frames and the socket buffers.

## Options

| Option | Verdict |
| --- | --- |
| A lower fixed limit of searches | Refuses the searches that only wait for a probe, so each commit causes a burst of 429. Not built |
| A window of rounds that follows the call latency, and a queue before it | Chosen. It needs no knowledge of the link, and a burst waits instead of being refused |
| Refuse when the owner answers pings and searches queue | Landed first, and wrong: see below |
| A budget of hedges | Not needed: 1 to 3% of the calls are hedged in overload, against up to 37% before |

## Results

One run each, of 36 to 60 s, on 4 cores of a busy machine.

| | Before | Window, fallback, hedge delay and connection | Also [paced](store-pacing.md) and the final rule |
| --- | --- | --- | --- |
| Answers a second; those that read the store | 381; 24% | 321; 3.6% | 297; 4.0% |
| p50 / p99 ms | 901 / 2,834 | 696 / 2,621 | 594 / 2,638 |
| Searches that took over 5 s | 0 | 12 | 6 |
| Append p50 / maximum | 3.6 s / 11.1 s | 0.86 s / 2.4 s | 0.65 s / 2.2 s |
| Delete p50 / maximum | 3.8 s / 7.1 s | 0.41 s / 1.5 s | 0.31 s / 1.0 s |
| Log entries a second | 0.4 | 0.8 | 0.9 |

The first column had warm caches. The others began with nodes that had just started, and answered 120 searches a second in their
first 6 s, so the rates do not compare. The remaining store reads are those of searches around deleted rows, which are rescored.
The changes were not measured one by one on real processes. `fan_out/tests.rs` has a test for each of causes 1 to 5.

## Wrong guesses

- **A slow call is a queued call.** The first window shrank on every timeout, and a round kept its permit while it waited. Two paused
  owners then made an idle node refuse searches, and owners with a hanging store left it 8 searches a second. A review found that.
  A call now counts as queued only while other answers arrive that are about as late. Otherwise its round releases the permit.
- **The owner's own answers tell whether it is busy.** They do not when the queue is on the coordinator's link: the replica has sent
  nothing yet, and looks dead. And the answers to abandoned calls are never seen, so a coordinator that abandons all its calls sees
  only silence, releases all permits, and stays in that state. Hence the answers of any peer count, for as long as the last one took.
- **Refusing by the age of the queue's head is enough.** At 25 times the capacity, the 150 ms before the first refusal queue seconds of
  work. Those searches now leave after 400 ms.
- **The queue needs no memory of its last refusal.** Admission reopened whenever the head was young, and a test at 6 times the capacity
  had 350 searches in flight, against under 100 with that memory.

## The cost

With 6 nodes that share 4 cores and no limit on the links, two alternating runs of 7 s each: at 2,000 searches/s the old rule refused 13
to 17% and the window 3 to 5%. At 9,000/s both answered 1,700 to 1,900 a second, and the p50 rose from 255 to 430 ms, because as many
searches wait as run. At 700/s the p50 was 12 to 55 ms against 15 to 23 ms, which the machine's noise does not let me rank. The new
binary also had other changes.

## On real machines

[60M rows on 16 nodes](measurements/cluster.md#a-rebuild-under-load): under 0.2% of the calls were hedged at three times the peak, no
forwarded commit timed out, and no put was repeated. The slowest append took 0.93 s, against 6.2 s on 30M rows before. The store was one
MinIO machine instead of ten, and the old binary did not run there, so the run does not say what each change gains.

The refusals at 70% of the peak remain, but nearly all fall in the minute in which the nodes load the next generation. Each then
receives 20 to 30 MB/s through a tunnel that uses its own 2 cores. Slower loads would trade those refusals for a later publication; that
was not tried. An owner that drops cells below a threshold, which would [remove most bytes](zones.md#what-is-left), was not built either.

## One queue for new searches

The window had its own queue of new searches, with its own rules for refusals, behind the start queue. Now the head of the start queue waits until the
window has a free permit. In the test at 6 times the capacity, 56 searches are in flight instead of 60 to 100. The first version woke one waiter for each
permit, and a review found that a search which takes no permit then woke no other.

The start queue also started searches too fast for fan-out, so that they waited in each round instead. Overload at 9,000/s, with the variants
[alternating inside one run](replica-choice.md#there-was-no-regression):

| A search starts after | Answers | p50 / p99 ms |
| --- | --- | --- |
| One pass of the runtime | 35,118; 23,923 | 95 / 514; 93 / 492 |
| Two passes (chosen) | 35,352; 21,422 | 63 / 175; 60 / 158 |
| A pass of under 1 ms, or 4 longer ones | 20,457 | 73 / 202 |
| The same with 8 | 20,632 | 58 / 209 |

The second run's first variant had one more period. With the whole index on 4 saturated cores, one and two passes answered the same number, within 0.4%.

## Searches that took over 5 s

The namespaces above did not repeat that with an overload alone: the slowest search took 2.9 s. They did once the nodes also loaded a generation, which
takes four fifths of a 40 Mbit/s link. Rounds then take 400 ms, and the trace showed two causes:

- Refusals began at 32 searches in flight, and at 13 searches a second the 24 that wait are 2 s of work.
- With fewer in flight, nothing showed the overload. After 1 s the search read its shards from the store, over the same link.

Three late calls of four now count as an overload too, and in an overload a search gets 429 at an age of 2 s, whatever it waits for. **Wrong guess:** that a
window at its minimum shows congestion. It takes over 100 rounds to get there, and searches took 4.5 s meanwhile.

| With a rebuild and its load | Before | After |
| --- | --- | --- |
| 2,000/s for 40 s, two alternating runs: searches over 5 s | 252; 107 | 0; 0 |
| The slowest answer | | 2.6 s; 2.5 s |
| Answers a second | 78; 80 | 98; 95 |
| 350/s, one run: searches over 5 s; the slowest answer | 1 | 0; 2.7 s |

No search was in a node for more than 2.1 s, refusals included. The client does not time refusals.

**Left.** The load keeps one read in flight however late the calls are, so the nodes answer a quarter of 350 searches a second while it lasts. Pinned searches and batches
have no age limit, because their work may be larger.

## The round for uncovered files

Above 8 query nodes an uncovered file is on two owners, and its scan was one more round after the index's 3.4. It now runs beside them,
without the index's k-th distance as a bound. A test shows one round trip less; the gain on real machines was not measured by itself.
