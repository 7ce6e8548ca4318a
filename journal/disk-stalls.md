# Disk stalls, and the failed history checks

## The problem

CI failed once on 6ef9239c: 8 calls on MinIO and 19 on Ceph got 503 on healthy nodes, and both checks ran 1.6 to 2 times as long as usual. Large directories had just been deleted on that disk.
The test's Ceph keeps its objects in memory, so a slow store could not explain its failure. A node itself uses the disk for its log and its cache.

## Experiments

The history check ran on Ceph, with the nodes' logs and caches on a file system that `fsfreeze` stopped for 4 s in every 13. Each cell is one run.

| Build | Freezes | Slowest call, on 10 cores of its own | Calls with 503 | The same on a machine that was busy with builds and scripts |
| --- | --- | --- | --- | --- |
| 6ef9239c | No | 2.3 s | 0 | 13.1 s; 31 violations |
| 6ef9239c | Yes | **5.8 s** | 0 | 19.3 s; 39 violations |
| With the fixes below | Yes | 2.0 s | 0 | 9.9 s; 25 violations |

So a stalled local disk did break the promise of 3 s, and no longer did in that run. But **it did not reproduce CI's 503s by itself, and a lack of CPU did**, without any freeze.
The first run of this experiment had no control. Its 17 violations at a load average of 100 were taken for a proof of the disk's part, which was wrong.

On MinIO, the check failed with 39 and with 227 violations while compilers shared its disk and cores. Over 1,000 of the server's own writes took over 0.45 s in the first of those runs.
It passed beside such a load with a high priority and its drives in memory, and on the idle machine with its drives on the disk.

The cause of the one failure in CI is therefore not proven. Its two checks slowed down together, which fits a machine that was short of CPU, or a disk that also held up Ceph's monitor and logs.

## What waited for the disk

| Work | Before | Now |
| --- | --- | --- |
| [Log lines](bugs/server/stalled-log-blocks-node.md) | Written by the runtime's workers | By one thread. Callers wait for at most 200 ms of a stall |
| [Cache writes and removals](bugs/server/hung-cache-disk-blocks-node-and-rebuilds.md) | On the compute pools, awaited without a limit | On threads of their own, and abandoned after a second without progress |

| Option | Verdict |
| --- | --- |
| `tracing-appender` for the log | Written first, and removed. It never waits, so an `audit` line could follow its response, or be lost at a kill |
| Cache writes on the runtime's blocking threads | They have normal priority, so the checksums of a swap would compete with searches. Not built |
| A timeout for each write | A slow disk that makes progress would lose its cache. The age of the last completion tells the two apart |

Each round of the history check now ends with 8 s in which no node's cache write ends.

## Open

A MinIO whose own writes take [over about 0.3 s](minio-slow-writes.md) still gives 503. The history checks still have no latency limit in CI.

The checks still fail at times on a machine with no other build. Of two full CI runs, one passed. In the other, the check on MinIO had 34 responses 503 while 547 requests to MinIO stalled for up to 1 s, and the check on Ceph had 2. No answer was wrong and no row was lost. Another MinIO used the same disk for the first 25 s, which is a possible cause and not a proven one.

In a repeat on an idle machine, the check on MinIO passed and the check on Ceph failed again, so the shared disk does not explain that one. Two searches at a given snapshot, on two nodes, failed after 2.9 s, from 82 to 86 s into the run, with no stall of the store. In the CI run it was also two searches, at 90 to 95 s. The cause was [a saturated store](congested-store.md).
A later failure on a directory was [another wait for the hung disk](bugs/server/hung-cache-disk-takes-the-store-threads.md).
