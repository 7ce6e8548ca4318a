# A pending upsert that got 503 overwrote later acknowledged writes

**Found by** an independent tester of histories (a model).

**Symptom.** An upsert was saved as pending, and got 503 because the store was unreachable at its release. A later upsert and a later delete
of its ids got 200. When the index node resumed, one id had the failed upsert's value, and the other was back.

**Cause.** A pending write takes effect when it becomes visible, but only its commit was tied to its call. The same held for appends,
registrations and the new rows of a replacement, and for a call that ended with a disconnect or with its node.

**Fix.** Before a committer logs a client's write, it asks the nodes for their open write calls. If a pending write has none, the new write's
submitter releases it first. A call that is still open is concurrent with the new write, so it keeps its documented order. No stored format changes.

Ordering every pending write by its commit would change what the call's snapshot means, and needs tombstones out of order. Discarding the
write would break the resumption with its key.

**Cost.** While another node has a pending write, each log entry with a write needs one more call to each peer, in parallel with the
confirmation. The first write after a failed call waits for the release, and up to 0.7 s for a silent node. The released rows are scanned until they
are indexed, and the release of a write that waited for a build abandons that build. That also happens to a live call whose node does not answer,
or has no link to the committer. On a lossy or partitioned network, these waits can take a write past its deadline. Of 750 simulated runs
with `--small-scan-budget`, such a write got 503 in 4 with the first version of the fix and in 1 without it. The release now shares its write's wait for
the committer, and a batch asks only once about a write. After that, 2 of 750 runs had such a write.

**Limit.** A pending replacement without new rows is not released. Later deletes hide its copies, and their origins keep their order.

**Tests.** `pending_write_whose_call_has_failed_takes_effect_before_later_writes`,
`new_rows_of_a_pending_replacement_follow_a_delete_only_while_their_call_is_open`.
