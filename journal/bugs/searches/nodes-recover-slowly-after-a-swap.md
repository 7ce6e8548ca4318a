# Nodes recover slowly after a swap (open)

**Found by** the developers (models), in [the run on 100M x 768](../../scale-run-768.md).

**Symptom.** On `69efce92`, nodes that were [already overloaded](deleted-results-overload-a-large-table.md) refused up to 72% of a second's searches just after a swap, and 14% over the next 120 s.
On `4a95eb4a`, a load of only 2,000 a second began just after a swap: 15% of its first 20 s were refused, and only 13 of 18 nodes were ready for its next phase.

**Cause.** Partly known. A node's memory held 13.8 GB of refine codes, and its share of one generation was up to 10.4 GB.

- Three of nine inspected nodes held under 4 GB of those codes for 90 to 130 s after the first swap. I did not find what their loads waited for.
- The cache disks stalled, and nodes became degraded and read the store. Before the second swap, every cache was at its size limit.
- The query classes were not measured within their 90 s, so the first swap published them with a higher effort: 679,000 rows a search, in place of 359,000. No stratum was measured in the next 120 s, and one step of the learner failed on a deleted delta of the old generation.

**Fix, in part.** The third item is [a saturated node that stops its learning](saturated-node-stops-learning.md), which I reproduced on one node and fixed. The slow loads and the stalls of the disks are not diagnosed.

**Test.** The fixed part has its tests. The rest has none: it takes a cluster.
