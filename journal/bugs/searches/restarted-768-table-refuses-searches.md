# A restarted table of 768 dimensions refuses searches (open)

**Found by** the developers (models), in [the run on 100M x 768](../../scale-run-768.md).

**Symptom.** On `4a95eb4a`, all nodes were killed and restarted with their disk caches. Of the first 12 s at 5,000 searches a second, 7.7% were refused, and 0.1% of the next 12 s. A restart on `69efce92`, with 1,200 deleted rows in place of 12,000, refused nothing.

**Cause.** Not diagnosed. 18% of the answers waited for the store, against 6% in the next phase, and the benchmark's generator of data files took 35% of the machines' CPU time. So it may be the rescoring among deleted rows with empty caches, and partly the benchmark.
At that time, [2.5% of the searches were conservative](searches-stay-conservative-after-deletes-and-a-rebuild.md) too, and had already caused timeouts before the restart. No attempt to reproduce it on a small table was made.

**Test.** None: it takes a cluster.
