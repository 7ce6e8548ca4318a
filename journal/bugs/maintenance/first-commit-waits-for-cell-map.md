# After a restart, the first delta waited 40 s for the cell map

**Found by** the developers (models), in [the second run on 4 billion rows](../../scale-run-cell-map.md), on `3611df29`.

**Symptom.** After each of two restarts of all nodes, the first appends stayed uncovered for 35 to 40 s, against 0.4 s later. Each search then made up to 11 further calls to scan those files, and took 13 to 16 ms of CPU time in place of 11.

**Cause.** A delta needs the model and the cell map, which had 2.8 GB. The index node had been ready for a minute, but only the first write started their read. That was one request for each object, whose size the limiter
does not know. Meanwhile the node's host received 10 GB, at about 300 MB/s. The benchmark's gateway sends no byte before it has the whole object, so the inference is that the node repeated a request that seemed stalled.
On S3, one request at 80 MB/s would take about as long without a repeat.

**Fix.**

- A model or cell map of over 4 MiB is read in ranges of that size, 16 at a time. A hedge repeats one range.
- A node that becomes a table's leader reads both at once if they have 32 MiB together, and if that evicts no other table's. It reads one table at a time, and stops if it loses the leadership. A delta joins a read in progress.
- The cache of models had the same effect without a restart, by a reading of the code: a map may exceed its capacity, so each delta of another table evicted it. Other tables now keep an eighth of the capacity beside the largest entry.

**Rejected: deltas without the map until it has arrived.** Their rows would stay in their nearest clusters until the next rebuild, while the classes are calibrated on rows in their nearest cells.

**Cost.** The leader of a large table holds its map even if nobody writes to it. The cache can exceed its largest entry by 1/64 of the indexer's memory, and a read has up to 64 MiB in flight.
A write that directly follows a restart still waits for one transfer: a computed 9 s on that network. This has not run on many machines.

**What is left.** The build's step `assign` reads its routes, objects of about 340 MB, with one request each too. The hosts received 1,077 GB for about 290, and were idle for a third of the time.

**Tests.** `restarted_leader_reads_the_cell_map_once_and_before_the_first_write`, `large_object_is_read_faster_than_one_connection_allows` and `small_entries_fit_beside_one_that_exceeds_the_capacity`.
