# The surviving nodes of a sharded table refuse searches near their capacity (open)

**Found by** the developers (models), in [the runs of a failover](../../failover.md).

**Symptom.** One of four nodes at 70% of their cores is killed, and searches on the others get 429.

**Cause.** Three nodes then need 93% of their cores, and also load the moved shards.

**Why it is open.** The changes in that entry cut the refusals in 30 s from 4,116 to 305, of 50,700. The rest needs spare capacity or cheaper searches.

**Test.** None. Admission follows the measured utilization, which a simulation does not have.
