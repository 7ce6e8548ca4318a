# Appends get 503 when a busy committer's incoming calls are cut (seen once)

**Found by** the project's own earlier runs. An independent tester of deadlines (a model) tried to reproduce it at `97a11bf`.

**Symptom.** Writes that were sent just as the committer's incoming calls were cut took 2.8 to 3.22 s.

**Attempt.** Four nodes on a directory store with injected S3 latency. Each client appends one row, and then waits 0.2 s on average. The committer drops its incoming peer calls for 4 s, five times in 45 s. With 48 clients on 2 cores, all 4,131 appends succeeded within 1.55 s. With 400 clients, one run a row:

| Run | Appends by status | p50; p99; max, s |
| --- | --- | --- |
| Fault, 2 cores | 200: 17914, 503: 72 | 0.73; 2.55; 3.09 |
| Fault, 2 cores with priority over other jobs, at `4521eb1` | 200: 23173 | 0.52; 2.22; 2.67 |
| The same on 4 cores | 200: 23038 | 0.51; 2.21; 2.77 |
| The same without the fault | 200: 28821 | 0.41; 0.80; 1.10 |

The 503 says `write did not complete before its deadline`. The clients shared the nodes' cores.

**Cause.** Not established. The fault adds about 1.5 s to the slowest writes, so a queue of over 1.4 s would miss the deadline.

**Fix and test.** None. [Writes on a lossy network](writes-miss-deadline-on-lossy-network.md) have an expected failure.
