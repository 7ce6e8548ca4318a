# A shard that its owner declined in part returned rows twice

- **Found by** the history check on a directory, in one of its runs. The code was the same in `c75ed3f`.
- **Symptom.** A pinned search on the old generation, at the moment of a swap, returned four of its five best rows twice. The same search had been right 40 ms earlier.
- **Cause.** An owner declines the shards that it does not hold, and the coordinator sends those to a replica. The owner read the shard's state once for each cluster. When the swap changed that state
  between two clusters, it scanned some of them and declined the shard too, so the replica scanned those again. This follows from the code and the time of the call. It was not reproduced.
- **Fix.** The owner divides the round's shards into accepted and declined ones in one pass, with one decision for each shard.
- **Test.** None of its own: the window is the time between two iterations of a loop, in which no test can change the state. The history check reports any repeated row.
