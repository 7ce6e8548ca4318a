# Searches stay conservative after deletes and a rebuild (open)

**Found by** the developers (models), in [the run on 100M x 768](../../scale-run-768.md).

**Symptom.** The job had deleted 11,250 results of its own searches, and a rebuild had applied 10,180 of those deletes. On `4a95eb4a`, 2.5% of the searches were then conservative, and those that took over a second scanned a median of 8 to 10 million rows.
At 3,500 searches a second the p99 was 352 ms. At 5,000 it was 1.3 s and more, and up to 2% of the searches timed out on healthy nodes. That lasted for the remaining 4 minutes of the run.

**Cause.** Not diagnosed. The guess is that a few popular queries look unlike their class once their tombstones are gone. The learner logged no measurement of such a query, and spent 7 to 17 s on each stratum.
The earlier generations, on `69efce92`, had at most one conservative search in a phase. So a regression between the two commits is not excluded.

**Test.** None yet. To try it on a small table, delete the results of a few queries 50 times, rebuild, and count the conservative searches on both commits.
