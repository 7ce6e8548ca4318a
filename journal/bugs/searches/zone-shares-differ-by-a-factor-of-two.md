# The shares of a zone's nodes differ by a factor of two

**Found by** the developers (models), in [the run on 100M x 768](../../scale-run-768.md).

**Symptom.** With 9 nodes a zone, most held 10.5 to 12 GB of the index, two held 8 GB, and three 5.1 to 5.5 GB. Under overload, the busiest node computed for 79% of its time and the least busy one for 28%.

**Cause.** The table has 64 shards, and a node took at most its share rounded up, which is 8. Nothing set a lower bound, so the shortfall of 8 shards could fall on two or three nodes, and nine nodes held no less each than eight would.

**Fix.** Only as many nodes as the division leaves shards over may exceed the share rounded down. Here one node has 8 shards, and eight have 7.

**Cost.** The placement is unchanged if the nodes of a zone divide the shard count. Otherwise a few shards move at the upgrade, and old and new nodes disagree about them until all are upgraded.

**Test.** `shares_of_a_zone_differ_by_at_most_one_key` in `vlake-cluster`.
