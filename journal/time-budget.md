# Where the time goes, on 4 billion rows

The main job at the largest size that the machines hold: 4 billion x 64, commit `1f584e95`, seed 7404, on 133 virtual machines. 50 of them, with 8 cores each, built the index and then served it.
The company's 768 dimensions need 3.4 TB in each zone, and these machines have 24 GB each. [The run's entry](scale-run.md#4-billion-rows) has its failures, and [a later run](scale-run-cell-map.md) has a table for newer code.
For one node, see [the live job's profile](main-job.md#where-a-searchs-time-goes).

`benchmarks/sample_host.py` read each machine's counters once a second, and `summarize_hosts.py` computed the shares over 49 of the 50. A machine has finished a step when it has transferred 99% of its bytes of that step, which was
sampled every 2 s. *Sending* is the CPU time outside the node and the benchmark, which is mostly the kernel and the tunnels. *Steal* is time in which a virtual core was runnable, and its physical host ran something else.

## The table

| Phase | Took | Limit | Half; 90%; the last | Computing: node; benchmark, % | Sending, % | Disk, % | Steal, % | Idle, % | Waiting for | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Registration | 46 s | 6 s | 46; 46; 46 | 12; 75 | 1 | 0 | 5 | 7 | The generator of the data files | No tail |
| `sample` | 29 s | 3 s | 26; 28; 28 | 12; 70 | 2 | 0 | 6 | 11 | The same | No tail |
| `root`, `model` | 16 s | 1 s | One task each | 1; 1 | 2 | 0 | 2 | 94 | One machine | |
| `partition`, three times | 26, 30, 36 s | 18 s in all | 19; 29; 30 in the second | 5 to 21; 3 | 6 | 0 | 8 | 63 to 77 | Reads and uploads of 340 GB | No tail |
| `branch`, three times | 76, 96, 102 s | 14 s in all | 77; 77; 101 in the third | 4 to 7; 4 | 6 | 0 | 12 | 73 | **8.4 million reads of 26 KB**, at 35 ms each | Slower machines: 18% steal, against 11% |
| `assign` | 416 s | 287 s | 383; 401; 412 | 69; 11 | 1 | 0 | 8 | 11 | Nothing | Slower machines: 20% steal, against 8% |
| `extend` | 36 s | 15 s | 21; 31; 35 | 41; 7 | 1 | 0 | 7 | 44 | Its last tasks | Slower machines: 18%, against 7% |
| `merge` | 316 s | None is needed | 265; 305; 315 | 6; 6 | 8 | 0 | 15 | 66 | **12 million reads of 49 KB**, at 41 ms each | Slower machines: 30%, against 14% |
| `finish` | 198 s | 58 s | 161; 187; 195 | 18; 6 | 7 | 0 | 12 | 57 | 5 million reads of 117 KB, at 58 ms each | Slower machines, with 13% more bytes |
| Load and calibration | 210 s | 58 s | 109; 142; 205 | 10; 3 | 10 | 1 | 13 | 63 | The store, and then the calibration's searches | Slower machines: 25%, against 10% |
| **The first build** | **1,633 s** | **460 s** | | | | | | | | |
| **A search**, at 5,000 a second | Median **33 ms**, p99 **124 ms** | 10 ms, p99 30 ms | | 15; 0 | 11 | 0 | 14 | 59 | The slowest owner of each round | Slower machines, as owners and as coordinators |

A step's limit is the larger of two times: the node's own CPU time spread over 400 cores, and its network bytes at 370 MB/s a machine, the best rate that one showed for 10 s. That limit takes the code's CPU time as given, so the hardware's own is lower.
A search must see all earlier commits, which takes one miss on the store: 10 ms, and 30 ms at p99. Its two rounds, at a round trip of 2 ms, fit inside that. Its 182,000 scanned rows are 4 MB, or about 0.4 ms of one core's
bandwidth, and it took 12.4 ms of CPU time. So the build took 3.6 times its limit, a search's latency 3 to 4 times, and its CPU time 30 times.

| Searches that took | Share, % | Seed round, ms | Later rounds | Local work | The rest of the probe | Other |
| --- | --- | --- | --- | --- | --- | --- |
| 10 to 30 ms | 56 | 4.0 | 10.5 | 0.8 | 6.4 | 0.2 |
| 30 to 100 ms | 42 | 7.9 | 29.6 | 3.0 | 5.1 | 0.8 |
| Over 100 ms | 1.6 | 17 | 96 | 17 | 0.3 | 2.0 |

## What it says

**The searches mostly wait for virtual cores.** The nodes lost as much time to steal as they computed. On the ten coordinators with the least steal, 1.3 to 2.1% of the searches took over 100 ms, and on the five with the most 5 to 14%. Over 17 phases at
5,000 a second, the p99 rose with the mean steal, from 113 ms at 14% to between 210 and 330 ms at 22 to 26%, with a correlation of 0.83. Those phases are from two builds, so this does not exclude a slower second build.
[Repeating or moving the slow machines' work](scale-run.md#variants-against-the-tail) gained nothing.

What stands in the way is that a search waits for about 24 calls, and each call wakes several threads on two machines. Fewer and larger machines shorten that chain: a zone of 8 nodes needs 8 calls. These machines have
at most 8 cores and 24 GB of disk, so the production shape could not be run. Placement by [regions](flat-dispatch.md#placement) would save 10 to 40% of the calls, and a hedge would be one call if both zones had the same placement. Neither is built.

**The build mostly waits for small reads,** in 788 of its 1,633 s. The reads of a shuffle are its writers times its readers, and the writers were many because their buffers were small: a node that also has the query role gives the indexer 2.5 of
its 25 GiB. The test store answered at most about 65,000 reads a second. On nodes with only the index role, the tasks would be several times as large, which should remove the merge pass; that was not run. The mechanism to change is
that a node chooses its task size by its threads, and not by the number of spills that the table will have.
