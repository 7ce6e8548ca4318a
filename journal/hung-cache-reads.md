# Reads of the cache disk that do not return

## Problem

A scan reads single cells and rows from the [disk cache](disk-cache-reads.md) in the middle of its work, on a compute thread. The health monitor timed a read once it had returned.
So a few reads that never returned [took all compute threads](bugs/server/hung-cache-reads-block-compute-pools.md) of a node that still called itself healthy. A healthy read is on the hot path, and must not get slower.

## Options

Only the last one was built. The verdicts on the others come from reasoning, and from the earlier measurements that they link.

| Option | Verdict |
| --- | --- |
| Each blocking read on a helper thread, awaited with a timeout | The smallest change. But a search makes hundreds of reads of [1 to 2 µs](disk-cache-reads.md#a-memory-map), and on a file system without `RWF_NOWAIT` each would pay two thread switches |
| A pool of its own for the jobs that read the disk | Searches at three priorities read it, so it takes three more pools, which compete for the cores outside the admission's count of queued jobs |
| Spare threads that wait in each pool | A thread of rayon cannot be parked again, so one hang would double the pools for good |
| Detect the hang, and replace the pools' threads | Chosen. A healthy read only writes its own cache line |

## Design

1. A blocking read or `open` writes its id into a slot. One thread polls the slots every 100 ms, and a read that ten further polls find is *hung*.
   It counts polls and not time, so a paused process has no hung read. It skips a poll at which the reader is runnable, because a background thread can wait for a core for longer than a second.
2. While a read is hung, every other one is a miss, and the node is degraded. So a disk that never answers again costs one set of threads, and not one for each second.
3. At the start of a hang, the compute pools get new threads, and their queued jobs move to those. The old threads end when their reads return.
4. The callers that wait for a job with disk reads drop it, and go on with the store.

The first version of the pool kept its jobs in one queue behind a mutex. That was replaced before it ran in a node: a `SCHED_IDLE` thread that is preempted with the lock would stop the I/O thread that submits the next job.

## Cost

CPU time in ns, of an optimized program with the two modules, in three alternating runs on a busy machine:

| Operation | Before | After |
| --- | --- | --- |
| A blocking read of 1,536 bytes from the page cache | 715; 653; 675 | 682; 692; 686 |
| The slot alone | | 5.4; 5.9; 5.3 |
| An empty job on a pool of 4 threads | 537; 777; 559 | 639; 671; 633 |

A node's CPU time for a search with `k` = 100 on 30,000 x 64 rows, in µs, with development builds of nearby commits on the same busy machine. The rounds alternate, and the differences have no consistent sign:

| `--index-cache-limit` | First in each round | Before | After |
| --- | --- | --- | --- |
| 64 KiB | Before | 24,638; 20,855; 15,778 | 18,507; 18,944; 18,456 |
| 1 MiB | Before | 4,289; 4,169; 4,175 | 4,477; 4,758; 4,380 |
| 1 MiB | After | 4,209 to 4,675 in ten rounds | 4,132 to 4,607 |

Calls that need the compute pool wait for about a second at the start of each hang. A blocked job keeps its buffers and its shards until its read returns, outside the budgets.

## Not covered

The tests hang a read with the injected delay, and an `open` with a FIFO. A block device that stops was not tested. There, the `posix_fadvise` that follows a failed non-blocking read on an I/O thread could
also wait, if the device's queue fills within the second before the hang is detected.
