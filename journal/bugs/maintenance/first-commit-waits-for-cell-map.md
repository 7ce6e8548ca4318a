# A new leader indexes nothing for 35 s while it reads a large cell map (open)

**Found by** the developers (models), in [the second run on 4 billion rows](../../scale-run-cell-map.md), on `3611df29`.

**Symptom.** After each of two restarts of all nodes, the first appends stayed uncovered for 35 to 40 s, against 0.4 s later. Each search then made up to 11 further calls to scan those files, and took 13 to 16 ms of CPU time in place of 11.

**Cause.** The leader reads the map of 2.8 GB only at the first commit, and with one `get`. That took 32 s, in which its host received 10 GB at 320 MB/s. No store error was counted.

The benchmark's gateway sends no byte before it has the whole object, so the inference is that the node repeated a request that seemed stalled. Amazon S3 answers at once, but gives one connection less than that rate.
The build's step `assign` showed the same with its routes, which are objects of about 340 MB: the hosts received 1,077 GB for about 290, and were idle for a third of the time.

**Test.** None yet. It can assert that no single request of a leader's first delta exceeds a bounded size.
