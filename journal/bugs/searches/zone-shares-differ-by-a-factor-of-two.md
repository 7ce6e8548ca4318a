# The shares of a zone's nodes differ by a factor of two (open)

**Found by** the developers (models), in [the run on 100M x 768](../../scale-run-768.md).

**Symptom.** With 9 nodes a zone, most held 10.5 to 12 GB of the index, two held 8 GB, and three 5.1 to 5.5 GB. Under overload, the busiest node computed for 79% of its time and the least busy one for 28%.

**Cause.** By inference from those sizes: the table has 64 shards, and a node takes at most its share rounded up, which is 8. Nothing sets a lower bound, so the shortfall of 8 shards can fall on two or three nodes, and nine nodes hold no less each than eight would.

**Test.** None yet. A unit test of the placement can assert that the shard counts of a zone differ by at most one.
