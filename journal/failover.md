# The loss of a node under load

**Problem.** At 70% of its peak, a sharded table [refused 2,387 searches](sharded-live.md#faults-and-costly-searches) when a node was killed.

A successor granted its memory in the order of the shards. So when it took over the shards of a dead node, it dropped half of the scan sections that it served (109 to 56 MB), and scanned
them from its disk. Loaded shards now come first.
