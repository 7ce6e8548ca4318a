# A killed node of an earlier release delays the first writes after the upgrade (open)

**Found by** the developers (models), as the cost of [a fix](outage-upgrades-tables-under-old-nodes.md).

**Symptom.** The first new node refuses writes for 15 s, or up to 75 s after a standalone node, however long ago that was killed.

**Cause.** It first watches the store for a renewal of the old node's heartbeat.

**Why it is open.** In the store, a node that was killed an hour ago equals one that has waited an hour for the store. Trusting the age upgraded tables under running nodes in 8 of 9 runs. [The design](../../format-5.md#when-a-trace-has-expired) has the other options.

**Test.** `first_node_takes_writes_an_hour_after_an_earlier_node_was_killed` in `vlake-node` is an expected failure.
