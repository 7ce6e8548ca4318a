# A slow build on one node was abandoned while it progressed

- **Found by** an independent reviewer of the indexer (a model).
- **Symptom.** A build that took over two stall timeouts ended with "no task completed" at a progress of 0.76, and so would each later one.
- **Cause.** Progress was the count of task markers. A build that is not shared writes none, and a long single task writes one only at its end.
- **Fix.** Each node writes a marker three times in a timeout while its compute jobs complete, or while it waits for the rate limit, for another build's
  permit or memory, or for the query nodes (`rebuild/activity.rs`). Work that is repeated after a failure does not count.
- **Test.** `slow_build_is_not_abandoned`. `stalled_build_is_abandoned_and_replaced` is unchanged.
