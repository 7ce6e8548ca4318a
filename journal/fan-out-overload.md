# Overload of a cluster that fans out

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

[60M rows on 16 nodes](../docs/performance/cluster.md#a-rebuild-under-load): under 0.2% of the calls were hedged at three times the peak, no
forwarded commit timed out, and no put was repeated. The slowest append took 0.93 s, against 6.2 s on 30M rows before. The store was one
MinIO machine instead of ten, and the old binary did not run there, so the run does not say what each change gains.

The refusals at 70% of the peak remain, but nearly all fall in the minute in which the nodes load the next generation. Each then
receives 20 to 30 MB/s through a tunnel that uses its own 2 cores. Slower loads would trade those refusals for a later publication; that
was not tried. An owner that drops cells below a threshold, which would [remove most bytes](zones.md#what-is-left), was not built either.

## The round for uncovered files

Above 8 query nodes an uncovered file is on two owners, and its scan was one more round after the index's 3.4. It now runs beside them,
without the index's k-th distance as a bound. A test shows one round trip less; the gain on real machines was not measured by itself.
