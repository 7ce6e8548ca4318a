# A failed creation activated a later copy of its name

**Found by** an independent tester of the operator's tools (a model). 0.4.0-dev has it too.

**Symptom.** A node was killed during `create-table media`. Later a table `media` was copied into the store. An append to the partial copy got 200, and the copy overwrote its entry. `activate` and `verify` passed.

**Cause.** A creation writes the token and its record before entry 1, on the **wrong guess** that an activation without a log has no effect. It held for any log that appeared there.

**Fix.** The record of a creation has a tag, and counts only for a table whose uuid ends with it. The first node of this release adds the tag to the records that earlier ones have left without a log.

| Option | Verdict |
| --- | --- |
| Write the record after entry 1 | A crash between them leaves a table that is read-only |
| Put the token's hash in entry 1 | The tester's proposal. Each node would read that entry, which can be lost. And a creation adopts a token that a copy has brought, whose log has the same hash |
| Put the uuid in the record | Concurrent creations share one record, and have different uuids |
| **Derive half of the uuid from the token and its record** | Each head has the uuid. The record has the token's stamp, so the tag differs in each store |

**The same mistake elsewhere.** `set-alias` and a drop complete a creation that has reserved its name. They did so without the check for objects that precede a log, and so could write entry 1 into a running copy. They now run that check.
The tester suspected that of every creation. A fix for that was written, and removed when its test met the existing check.

**Cost.** A uuid has 64 random bits among the tables of one log. A node that first opens a dropped table's log for writing reads two entries. A creation after a drop may read the activation again.

**Tests.** `copy_under_the_name_of_a_failed_creation_takes_no_commit` and the four tests after it. The tester's script passes for a move and for a backup.
