# Writes failed when the committer lost the store

**Found by** an independent tester of faults (a model). With MinIO 50 ms away, two or three of eight appends on healthy nodes got 503.

**Cause.** A sender took any new entry for progress of the committer, and waited a second third of its deadline. All senders then committed
directly, one entry each. The check of the store before that was cancelled at a short limit and began again, several times on a distant store.

**Fix.** An announcement names its sender, and only the committer's own entries extend the wait. A sender that has hedged forwards to the peer
that has written the newest entry, so any number of senders need about two entries. The check gets at least 500 ms.

**Cost.** If that peer then fails too, a sender waits for it for another third of its deadline.

**Test.** `many_senders_commit_in_time_when_the_committer_loses_a_distant_store`, with 24 senders and round trips up to 120 ms.
