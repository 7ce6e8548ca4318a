# A shard that its owner declined in part returned rows twice

- **Found by** the history check on a directory, in one of its runs. The code was the same in `c75ed3f`.
- **Symptom.** A pinned search on the old generation, at the moment of a swap, returned four of its five best rows twice. The same search had been right 40 ms earlier.
- **Cause.** An owner declines the shards that it does not hold, and the coordinator sends those to a replica. The owner read the shard's state once for each cluster. When the swap changed that state
  between two clusters, it scanned some of them and declined the shard too, so the replica scanned those again.
- **Fix.** The owner divides the round's shards into accepted and declined ones in one pass, with one decision for each shard (`Round::retain_shards`).
- **Reproduction.** An independent tester (a model) added a pause of 200 µs before each read of the state, and ran four query nodes with an index cache of 1 MiB through 30 swaps in 70 s.
  With the old loop, 2 of 4,482 pinned searches returned rows twice, one of them all five of its best rows. With the fix and the same pause, none of 8,461 did.
- **Test.** `answer_does_not_depend_on_when_an_owner_starts_to_decline_shards` changes the state after each number of reads from 0 to 19. It fails with one decision for each cluster.
