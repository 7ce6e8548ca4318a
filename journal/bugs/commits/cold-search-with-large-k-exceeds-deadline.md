# Cold searches with `k` = 1,000 exceed 3 s (not reproduced)

**Found by** the project's own earlier runs. An independent tester of deadlines (a model) tried to reproduce it at `97a11bf`.

**Symptom.** With S3 latency, such a search took 4.1 s on an older generation of 50,000 rows, and 3.1 s with `rescore`.

**Attempt.** 50,000 x 64 rows and injected S3 latency, on one core. Each of 8 searches was the first of a new standalone node. On the older generation the slowest took 0.86 s, and 1.02 s with `rescore`; on the newest, 0.06 and 0.37 s. The clients shared the nodes' cores.

**Cause.** Not established.

**Fix and test.** None.
