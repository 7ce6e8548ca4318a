# A new node cannot replay the log of aliases

**Found by** the history check on a directory, and by a restart after 500 concurrent creations. It was never released.

**Symptom.** After its restart, a node answered creations, drops, and calls of a missing table with `data_loss`: "log entry _aliases/log/0/000/50 does not apply". That lasted until the next checkpoint.

**Cause.** A reservation is rejected if its name may have been reserved since its writer's check. Without a record of the name, that was so if the latest checkpoint was newer than the check.
A replay starts at a checkpoint's snapshot, with that checkpoint installed, but the committer had applied the next entries before its publication. Every other rule that reads the recent keys is more lenient without them. This one was stricter.

**Fix.** In a replay, a missing record rejects nothing. The committer has checked it.

**Test.** `new_node_replays_reservations_that_overlap_a_checkpoint` fails with that message without the fix.
