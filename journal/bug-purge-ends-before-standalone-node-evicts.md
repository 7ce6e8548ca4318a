# A purge ends before a standalone node has evicted its rows (open)

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** `purge --wait` returned, and the disk cache of a running `--standalone` node kept the erased value for a further 47 s.

**Cause.** The purge asks the members of the cluster. A standalone node writes no heartbeat, and reads the log of an idle table once a minute.

**Not fixed.** The cluster cannot know that such a node exists. Waiting for a minute in every purge would still miss a paused one. A fix needs standalone
nodes to register in the store and to confirm there, which is a new protocol, and none was tried.

**Test.** `purge_waits_for_a_standalone_node` in `vlake-node` is expected to fail.
