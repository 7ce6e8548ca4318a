# A standalone writer starves on MinIO (not reproduced)

**Found by** the project's own earlier runs. An independent tester of deadlines (a model) tried to reproduce it at `97a11bf`.

**Symptom.** The read locks of the nodes' probes once starved commits for 20 s, and a writer outside the cluster was suspected to be still exposed.

**Attempt.** One MinIO server with four drives, 8 nodes and about 600 searches a second for 20 s, on 4 cores. All 54 appends of a standalone node succeeded within 0.13 s, and all 11,922 searches within 0.16 s. One run. A MinIO of four servers did not start in the tester's setup, so the distributed case is untested. The clients shared the nodes' cores.

**Cause.** Not established.

**Fix and test.** None.
