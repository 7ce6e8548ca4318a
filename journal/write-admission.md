# Appends that saturate the store

**Superseded.** [One store limiter](store-limiter.md) has replaced the pacer of appends, and [the committer admits the uploads of all nodes](write-admission-by-the-committer.md).

**Problem.** On real machines, 2,000 appends in flight made a commit take 7 s, and with 64 in flight one append stalled for 20 s.

**Cause.** Nothing limited the appends that a node staged, but its memory. On [two MinIO servers with slow links](measurements/cluster.md#a-saturated-store),
64 appends of 13 MB took 10.7 s at the median and up to 20.3 s, by queueing alone. That may be the stall. The metrics of the real run were
not kept, so it is not proved, and no timeout or lock of the S3 client was needed to reproduce it.

## Steps and gains

4 nodes and 500 clients with bodies of 1.07 MB, one run each.

| Change | Accepted appends: p50 / maximum | Mean commit | Forwarded commits that timed out | MB/s |
| --- | --- | --- | --- | --- |
| None | 8.2 / 15.3 s | 5.4 s | 347 | 50 |
| Staging is paced for a queue of 100 ms, with 429 after 1 s | 3.2 / 10.4 s | 2.8 s | 345 | 65 |
| And a commit of over 1.5 s halves the limit | 2.6 / 6.1 s | 1.7 s | 389 | 58 |
| The third row, with a queue of 40 ms | 1.9 / 4.7 s | 0.95 s | 267 | 55 |
| The third row, and a sender waits for a committer that stores entries | 2.1 / 4.6 s | 1.1 s | 175 | 62 |
| Both (chosen) | 1.5 / 2.3 s | 0.45 s | 0 | 59 |

Three later runs of the last row had maxima of 3.3 to 3.6 s, and 31 to 63 timeouts. So that first run was the best case.

**Pacing alone was not enough.** A put of a log entry crosses MinIO's queues several times, and took 0.35 s. A forwarded commit waits
for the current put, the committer's pause and its own put, which exceeds the timeout of 1 s. The senders then race, which slows the puts further.
[Waiting while the log advances](commit-forwarding.md) had been rejected, because other nodes advance it too. Asking the committer itself has no such flaw.

## Other decisions

| Question | Answer |
| --- | --- |
| Does the commit count against the limit? | No. A paused committer would cause refusals on an idle store |
| One queue for all writes? | No. A single row would wait behind the bulk load, and be refused with it |
| Is the HEAD sample enough? | No. In a simulated store whose puts alone queue, it stays prompt, so the writes' own durations count too |
| Refuse whenever a write has waited 1 s? | Landed first, and wrong: a burst on an idle store waits for the limit to grow. It now takes a recent decrease too |
| Retry with backoff alone? | A refused client has sent its body in vain: independent clients sent 4 times the accepted bytes. By my estimate, some of 64 such uploads would also exhaust their retries. So the project's clients keep a window |

The loader takes 27.8 s for 6M rows, against 26.1 s without admission, and its slowest attempt 2.3 s against 8.0 s.

## What is left

Each node keeps one large write in flight. With 12 nodes, that minimum fills these links, and the race does not end: 622 of 991 commits timed out.
A limit below one write, as a pause between writes, or a limit for the whole cluster, would be next.

A body of 128 KiB to 1 MiB shares the memory for bodies with a bulk load, and can be refused there. A write that has queued for 1 s and then meets a
failing committer can take over 3 s.
