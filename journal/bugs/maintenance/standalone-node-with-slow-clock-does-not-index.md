# A standalone node with a slow clock did not index

**Found by** an independent tester (a model).

**Symptom.** The store's only node was killed. A standalone node whose clock was an hour behind the store's then built no index.

**Cause.** A standalone node indexes only while the store's cluster has no live node. It subtracted each heartbeat's timestamp, on the store's clock, from its own wall clock, and took a heartbeat in the future as new.

**Fix.** `HeartbeatObserver` remembers when it first listed each heartbeat with its current timestamp. A heartbeat that has not changed for the timeout is dead, whatever the clocks say. Reading the store's time would have taken a put every 5 s.

**Test.** `standalone_node_with_a_slow_clock_indexes_only_after_the_heartbeats_end` in `vlake-node`.

**Cost.** None with a right clock. With a slow one, each start of a standalone node waits up to 25 s for a dead heartbeat. A node whose clock is ahead still indexes beside a live cluster, which only repeats work.
