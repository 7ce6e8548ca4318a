# Publishing a rebuild while the query nodes are saturated

**Problem.** On 100M x 64 and 10M x 768, with four saturated query processes of 4 cores, no rebuild was published in 300 to 380 s.
The same tables were built in 100 to 120 s without load. Every calibration on a busy cluster timed out.

All figures are single runs of `vlake-bench live` on 25M x 64 (2.7 GB of index) with S3 latency, on a machine whose other cores were
saturated. One query process of one core has the same index bytes for each core as the large runs.

## Which step waits

The build itself is as fast as without load. The time goes to loading the next generation, and in a profile of the background threads
over 80% of it is the kernel's clearing of new pages: about 3 ms for each MB on [this virtual machine](stalls.md#page-faults). Copies and
checksums were under 5%. The threads got 5 to 6% of the cores, not the tenth that niceness 10 allows. At 70 MB/s, 10.6 GB take 150 s, and
the calibration may take 40 s more. With the build, that explains the 300 s.

**Wrong guesses.** Catch-up and the commit took under 1 s, and the pacer's latency samples were not late. Removing the copy of each read
would have moved the page faults to threads of normal priority.

## Loading

| Change | What it does by itself |
| --- | --- |
| The pacer no longer halves its reads while searches queue | A read keeps its permit until its sections are verified, so one read for each core left the background threads idle during the store's latency |
| A serving node loads at most 16 MiB at once for each core | The pacer began each load with the limit that the previous one had reached, 12. So up to 12 threads of normal priority took page faults beside one I/O thread; a third of a load's faults were theirs. This limit needs no sample, and holds from the first read |
| Jobs avoid the idle threads if over 3 of the last 32 found a backlog | Before, one observation decided. A load job of 24 ms that starts on an idle thread of a saturated core would take 8 s. That is computed; the gain was not measured by itself |
| Superseded files of the disk cache are deleted at background priority | Their deletion took 14% of a second at normal priority, on all nodes at once, and that second had a p99 of 158 ms. No test covers the priority |

The first three were measured together:

| Saturated query process | Before | After |
| --- | --- | --- |
| 4 cores, first swap: rate of the load | 70 to 90 MB/s | 150 MB/s |
| 4 cores, second swap: load and calibration | | 14 s |
| 1 core, first swap: build; load; calibration | 57 s; 123 s; 6 s, on a fraction of the queries | 60 s; 89 s; 23 s |
| The same: searches answered a second before; during load and calibration | 1,450; 1,330 | 1,590; 1,390 |

At 50 searches/s the same rebuild took 57, 30 and 2 s, so saturation makes it 1.9 times as long. With one core the gain is small, because
the old calibration skipped most of its work. On 2.5M x 768 with 4 cores, the I/O threads and the compute pool are both busy, so the
background threads get only 4.4% of the CPU, and loaded 95 MB/s. The large runs were not repeated here.

The first version applied the limit of 16 MiB always. A one-core node that had just started then loaded at 120 MB/s with no search to protect.

**What bounds it now** is a tenth of the CPU at 3 ms for each MB, and only in a process's first swap. Two options were not built.
Niceness 7 would shorten the load by 40% at the same total cost, but takes 17% of a node that is near its peak, and
[costs latency](build-priority.md). Touching the memory while the build still runs would hide the faults behind the build, but depends
on the allocator returning the same pages, and holds a generation's memory for the whole build.

## Calibration

The timeout was added for an index that does not fit in memory, whose calibration took two minutes. On a busy node it cut the sample to 16
queries, or ended with the effort that was about to be tried. The monitor committed that effort, once a 4 that overloaded a cluster.

| Option | Verdict |
| --- | --- |
| A longer timeout | Any value is too short for some load. Not built |
| On a timeout, the highest effort that has failed | Never too high, but a cluster that is always busy would never reach its recall. Not built |
| No timeout; store reads bound the sample (chosen) | The result is the same at any load (`calibration_has_the_same_result_on_a_slow_cluster`) |

Three more faults showed on the way. An overloaded owner refused the rounds of a calibration, although they delay no search. The searches in
flight were two for each local thread, which is too few when every round waits for the background threads of the slowest owner; they now
count the threads of all query nodes. And a publication without a result reset the effort to 1, which lost what the monitor had found.

Six one-core nodes with fan-out, at 70% of their peak, now load and calibrate 4M rows in 18 to 25 s, and found an effort of 0.6.

The monitor had two estimates of its cost, because it did not see the CPU time of its peers. They now return it, and the estimate of 5 ns
a row is gone. CPU time is zero in simulated time, so no test covers that.

With fan-out, two more parts of a swap ran at the priority of searches: the planning of the reference searches, on the I/O threads, and
the writes to the disk cache. Both now run on background threads. Measured together, on four one-core nodes with 2.7M x 64 at 1,700
searches/s and four swaps a run, alternately: the worst 5 s had a p99 of 77 and 62 ms, against 181 and 81 ms. No test covers the priorities.

**Left.** The recall of the farthest quarter comes from 64 samples. At a constant effort it moved between 0.948 and 0.976 in one minute, and
the target is 0.967. An effort below 1 does not change those queries, so noise decides between 0.6 and 1.2, and the higher one cost that run
a sixth of its rate. More samples, or an effort for each class, would fix that.

## The fault timeline afterwards

The commit before these changes and the one after ran [the timeline](measurements/faults.md) alternately on an idle machine, each at
70% of its own peak, with the whole index on each node. The second also has other changes, above all the probe that overlaps the start queue.

| | Peak | Worst 5 s, p99 ms | p99 of the run | Refused | Worst second from 78 s on, which has the swap |
| --- | --- | --- | --- | --- | --- |
| Before | 11,000; 9,500; 12,000 | 184; 166; 186 | 111; 110; 126 | 5,886; 7,079; 93,975 | 138; 138; 236 |
| After | 10,000; 9,500; 11,500 | 143; 110; 137 | 90; 91; 87 | 3,443; 9; 2,488 | 97; 114; 89 |

The rebuild was published 27 to 37 s after its request, against 20 to 23 s before: that is the cost of slower loads and a whole calibration.

**Fan-out got worse, or the machine did.** Its worst 5 s were 281 to 1,556 ms, where one earlier run with two restarts had 178 ms. Its
overload p99 rose from 207 to 315 ms, and the viral topic's p99 from 71 to 226 ms. The old commit did not run beside these, and all ran on a busy
machine. The suspects are a calibration that now lasts its full 20 to 40 s and whose calls cost the owners' I/O threads, the pacing of point
reads, and the window of rounds. A [later comparison](replica-choice.md#there-was-no-regression) found that it was the machine.
