# Searches fail during a long rebuild (not reproduced)

**Found by** the project's own earlier runs. An independent tester of deadlines (a model) tried to reproduce it at `97a11bf`.

**Symptom.** 289 searches failed and 5,947 were refused during a rebuild of 40 minutes on an overloaded machine.

**Attempt.** A throttled rebuild of 50,000 x 64 rows took 36 s, with injected S3 latency and three query nodes on 2 cores. All 4,547 searches succeeded within 0.10 s, and all 81 appends within 0.39 s. This one run was far shorter and smaller than the original, and had no deletes and no deliberate overload, so it is weak evidence. The clients shared the nodes' cores.

**Cause.** Not established.

**Fix and test.** None.
