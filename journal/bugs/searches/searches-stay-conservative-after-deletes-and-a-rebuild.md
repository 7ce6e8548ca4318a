# Searches stay conservative after deletes and a rebuild (open)

**Found by** the developers (models), in [the run on 100M x 768](../../scale-run-768.md).

**Symptom.** The job had deleted 11,250 results of its own searches, and a rebuild had applied 10,180 of those deletes. On `4a95eb4a`, 2.5% of the searches were then conservative, and those that took over a second scanned a median of 8 to 10 million rows.
At 3,500 searches a second the p99 was 352 ms. At 5,000 it was 1.3 s and more, and up to 2% of the searches timed out on healthy nodes. That lasted for the remaining 4 minutes of the run.

**Cause.** Partly known. On 100,000 x 768, I deleted the results of six stored-like queries 60 times and rebuilt the table. Five of them were then in the margin or conservative, because their results are flat and no tombstone explains that.
None of six cross-modal ones was, and no query on 500,000 x 64. The earlier generations of the large table still had their tombstones, so this is no regression.

On the small table, the next seconds of traffic had them measured as popular queries. Three things can prevent that on a large one, and the logs of the run cannot tell which did, because none was logged.

| Cause | State |
| --- | --- |
| [Such queries waited for all strata](popular-outliers-wait-for-all-strata.md) | Fixed |
| [Learning was not urgent, and got no core](saturated-node-stops-learning.md) | Fixed |
| No effort finds all ten neighbors, because some have stayed behind in remote cells. The query then needs the conservative path for its recall | Open, and now a warning in the log |

**Test.** The first two have their tests. The third did not occur on the small tables, so it has none.
