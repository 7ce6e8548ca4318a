# Calls are slow on MinIO after paused nodes resume (open)

**Found by** an independent tester (a model), with `vlake-history run --store-proxy --latency-limit-seconds 3`. Four nodes, MinIO and the clients shared three cores of an overloaded machine.

**Symptom.** Three nodes resume after a pause of 6 s, during which clients have kept sending them requests. MinIO then stalls requests for up to 1.7 s, and calls to the fourth node are slow too.

| Build | Seed | Time until recovery, s | Stalled store requests | Slowest call to an available node in the run, s |
| --- | --- | --- | --- | --- |
| Before the helping fixes, optimized | 770132 | 6.7 | 19 | 5.9 |
| 931daf5d, test profile | 770134 | 6.0 | 23 | 4.4 |
| 931daf5d, test profile | 770134 | 3.8 | 9 | 3.0, without a violation |
| c75ed3f, released | 770134 | 2.2 | 0 | 3.1, in another episode |

The machine's load and the builds' profiles differ, so these four runs suggest a regression but do not prove one. No run had a wrong answer or a lost write.

**Cause.** Not found. It may be [MinIO's lack of CPU](writes-fail-on-minio-that-is-short-of-cpu.md) alone. An untested guess is that the queued writes of a resumed node now
[upload their files before its probe ends](../../append-request-chain.md), which adds load while the node catches up.

**Test.** None, because the symptom depends on timing.
