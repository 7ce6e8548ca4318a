# Searches exceed 3 s when nodes restart at a publication (not reproduced)

**Found by** the project's own earlier runs. An independent tester of deadlines (a model) tried to reproduce it at `97a11bf`.

**Symptom.** Seven searches took 3.1 to 4.1 s when two of three query nodes restarted with an old and a corrupt cache at a publication.

**Attempt.** 50,000 x 64 rows, injected S3 latency, three query nodes and 12 searching clients on 2 cores. After each of three publications, two nodes were killed and restarted, one with a corrupted cache. The slowest search took 0.82 s, and 1.02 s in a second run with `--small-thresholds --index-cache-limit 4MiB` on the query nodes. None got 429 or 503; only the killed nodes gave connection errors. There were no deletes, and fan-out was not confirmed. The clients shared the nodes' cores.

**Cause.** Not established.

**Fix and test.** None.
