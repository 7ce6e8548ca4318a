# Stalls below capacity

**Problem.** Live runs refused searches, or took over 100 ms, far below their capacity. One run of 6 one-core nodes
with S3 latency (4M x 64, after 100 deletes) timed out at 8,000 searches/s, half of its usual peak.

All figures are single runs of `vlake-bench live` on pinned cores of a machine whose other cores were saturated. Its
speed varied by a quarter, so only large differences count.

## Rescoring

The load deletes the results of popular queries, which the index then rescores from the data files. Each point read
reserved 16 MiB of the read buffers, the size of a stream, for one block of 64 KiB. A small node could run two at once. And
each concurrent search for a popular query read the same rows again.

A point read now reserves its own blocks, and searches share their reads. The same load then had a p99 of 126 ms, with
2,074 refusals in its first 3 s, against 13,231 unanswered searches in 3 s before. The two changes were not measured apart.

A search that needs a new vector still waits for the store. That is 0.3% of the searches at 7,000/s on 6 nodes and 0.8% at
2,400/s, because each node has its own cache. Above 1% it would set the p99.

## Page faults

A profile with time stamps showed the other stalls: runs of 12 to 47 ms in the kernel's clearing of new huge pages, on
every thread that loads a generation. On this virtual machine the host supplies a page at its first use, at 1 to 4 ms
for each MB, and nothing else runs on that core meanwhile.

The allocator returned the old generation's pages after 4 s, so each swap paid again. It now keeps them for up to an hour,
unless the process nears its limit. In a run with four generations, the last two loads had no such faults, where the
first two spent 0.8 and 1.1 s in them. The peak resident set was 1,153 MiB against 1,111.

**The first swap of a process still pays.** Touching the memory before the node is ready would avoid that, but would add
10 to 40 CPU seconds for each 10 GB to a node's start here, and claim memory that a small table never needs.

The first guess was the purge itself, which runs on whichever thread frees memory. It was not prominent in the profile.

## Idle threads

Loading and calibration ran at niceness 10, which [costs searches their latency](build-priority.md). They now use the idle
threads. The gain is not shown: with the retained pages, 32 s at 4,000 searches/s on 3 cores had a p99 of 22 ms, against 20 ms
with neither change. Those runs had only five swaps each, and other processes on their cores.

A job that an idle thread has begun cannot move, and gets 0.3% of a saturated core. So while searches queue, jobs go to the
threads of niceness 10 from the start.

## Two I/O threads on one core

In a one-hour soak, 9 of 164 swaps refused searches on cores that were 55% busy. **Wrong guesses:** that calibration took too much CPU time,
or that an idle thread held a lock. A profile in steps of 0.2 s showed the I/O threads of a two-core node at exactly half of the CPU,
and the threads of niceness 10 at the other half. In a scheduler trace both I/O threads took turns on one core for over 200 ms,
while the other core ran calibration and was even idle for 3 ms. Linux had found no free core for a thread that woke, and its
load balancer was slow to correct that. The backlog then sent more jobs to the threads of niceness 10, which kept that core busy.

3M x 64 live with `--random-deletes` on two cores, for 70 s and 7 to 10 swaps. The variants of one column ran at the same time.

| p99 ms; refused | 3,800 searches/s, 75% busy | 4,500/s, 85% busy |
| --- | --- | --- |
| Before | 45; 2,078 | |
| Each I/O thread pinned to a core | 8.7; 0 | 46; 0 |
| A thread that wakes on another's core moves away | 11; 0 | 56; 898 |
| It also checks at each request (chosen) | | 60; 0 |

Pinning is as good, but only while the node has its cores to itself: a pinned thread cannot avoid another process.

| Also tried | Result |
| --- | --- |
| No use of the threads of niceness 10 unless the idle ones starve | 6M x 64 at 3,300/s: p99 72 ms and 534 refused, against 50 ms and 266 |
| The compute pool's threads claim cores too | 2.5M x 768 on 4 cores beside four busy loops of niceness 10, two runs: p99 114 and 30 ms, against 22 and 18 for the I/O threads alone and 131 and 16 before. It also took 4 to 13% more CPU time. Not kept |
| The same table beside one busy loop of normal priority | No harm: p99 12.5 and 13.1 ms with all threads claiming, against 12.5 twice |
| 600,000 x 768 on two cores that were 83% busy | p99 61 ms and no refusal, against 43 ms and 113. One run each |

## Deletions

The runs on 100M x 64 and 10M x 768, with a directory store on an ext4 disk mounted with `discard`, each stalled three times for 300 to 700 ms.
Five of the six stalls came 6 to 9 s or about 66 s after a publication, when garbage collection deletes the build's spills and the replaced
generation. **Wrong guess:** the index process's writes. A script then deleted 64 files of 128 MiB while it wrote and synced a small one:

| Deletion | Slowest `fsync` | Time to delete |
| --- | --- | --- |
| None | 2 ms | |
| 16 at once | 404 ms | Not measured |
| One at a time (chosen) | 68 ms | 3.2 s |
| The same, with an `fsync` of the directory after each | 37 ms | 2.8 s. It would slow the deletion of many small files |
| The same, with a pause of 128 ms after each | 38 ms | 11 s |

2.5M x 768 live for 70 s, alternately, two runs each on a busy machine: the slowest write took 803 and 1,045 ms before, and 160 and 565 ms after.
Searches stalled for 229 ms, 6 s after the publication, in one of the old runs and in neither new one. The new runs had a higher p99 in one
of the two pairs, 68 against 15 ms, while a compiler used the same disk. So the script shows the gain, and these runs do not prove it. No test covers it.

## Refusals

One run refused 316 searches although none took over 67 ms. The start queue estimates the wait from the intervals between
starts, and a stall inflates those. The first refusal now also needs a search that has waited 50 ms.

After a refusal the limit was 25 ms until 1 s had passed without another. A delete or a delta repeats the searches in
flight, about 20 ms of work twice a second, which is probably why a node at 90% of its capacity kept refusing for 5 s.

| Limit after a refusal | Four, or two, one-core nodes at about 1.1 times their capacity |
| --- | --- |
| 25 ms for 1 s | p99 105 ms, 14% refused |
| 25 ms for 0.25 s | p99 165 ms, 10% refused: the queue grew to 150 ms again and again |
| 25 ms for 0.25 s, then 50 ms for 5 s | Not measured at this load. It refused 44 searches in a trial at 65% of the capacity |
| The same for 2 s, and only after a real wait of 50 ms (chosen) | Not measured |

That trial had followed an overloaded one. The peak search began each trial at once, in the previous one's state, and one refusal
fails a trial. On 1.5M x 768 it found 2,850/s live twice, against 4,200 and 4,650 without writes: the 62% that had been blamed on
the writes. A new process served 3,900/s live for 14 s, at a p99 of 94 ms with 0.2% refused; another was saturated at 3,600/s. The search now
pauses after a trial with refusals.

The opposite fault: a node that lacked a tenth of its refine sections answered 78 of 1,300 searches a second, and most
others timed out. They waited for read buffers, which no probe watched. One does now, and limits the searches in flight
to 64. Only a test in simulated time has checked that.

## What writes cost at 768 dimensions

1.5M x 768, 4 cores, S3 latency, 2,000 searches/s for 32 s:

| | CPU a search | Rows scanned a search | p50 / p99 ms |
| --- | --- | --- | --- |
| No writes | 1.48 ms | 63,000 | 18 / 31 |
| Live | 1.54 ms | 71,000 | 20 / 67 |

The two profiles have the same shape. The p99 doubles, probably because a probe that meets a new log entry must read it, and the search
then runs again. That leaves a queue half the room under 100 ms.

Long scans, 40% of the CPU time, run on the compute pool. Running them on the I/O threads changed neither the CPU time nor
the p50, and raised the p99 from 55 to 64 ms.
