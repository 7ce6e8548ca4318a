# A new node that serves early, and fewer cache files

**Problems.** A node with an empty disk loaded its whole share before it took a search: 421 GB at 4 billion rows, or at least 9 minutes, although searches scan only 6% of those bytes. And the
disk cache had two files for each cluster, 500,000 on such a node, against 262,144 open descriptors.

## Serving before the refine sections

| Option | Verdict |
| --- | --- |
| Take over each shard when it is loaded | After a tenth of the bytes, the node has a tenth of its share. Not built |
| Fetch whole refine sections on demand | 1.5 MB for each cluster with a hit at 768 dimensions. It is the fallback, from the store |
| Send the hits to a replica, which refines them | One call and no second scan, but it splits the index's scan in two, with its own wire format. Not built |
| Block the scan's thread on a call, as on a disk read | String ids need a dependent read for each row, and a paused peer would hold the compute pool. Not built |
| Record the byte ranges that the scan lacks, fetch the best 256, and scan again | Chosen. The scan already reads rows through an interface, and already repeats for missing sections |

The sources are the shard's owners at the time of the load, if they confirm that they have all its refine sections. The earlier owner keeps them on its disk after it has lost the shard, so
this also works with one zone. A rule that asked the current replica would fail when two new nodes take both copies of a shard.

Scan and refine sections alternate in a base run, so each phase takes one read for each cluster, and no byte is read twice. The deltas are still loaded first, and are up to 16% more bytes.

`scale_out.rs` in the engine's tests checks that the node is ready with under half of its final bytes at 32 dimensions, reads nothing from the store for a search, and gives the same results before and after.
A round scans two or three times meanwhile.

The step `join` of `benchmarks/sharded_live.py` restarts a node with an empty disk. One run each, on four one-core nodes in two zones with S3 latency, on a busy machine:

| Table | Ready after | Its disk cache then, of the final size | Scan sections, of the index |
| --- | --- | --- | --- |
| 700,000 x 768 | 2.4 s | 8.7% | 6.0% |
| 10M x 64 | 4.4 s, of 20 s for everything | 25% | 19% |

At 64 dimensions the node took a quarter of the 500 searches a second at once, and none was refused. It was 60% busy until it had the refine sections, and 33% afterwards. A tenth is out of reach there, because the scan sections alone are more.
`/readyz` used to wait up to 30 s longer, for the refine sections.

## Files

One file for each shard cannot be written in pieces, and one damaged block would evict 3.5 GB. So a file now holds one kind of section of the clusters of one read, 8 MiB: a computed 100,000 files for that node.
The price is coarser eviction where the disk is smaller than the node's share. Sections that searches load then still get files of their own.
