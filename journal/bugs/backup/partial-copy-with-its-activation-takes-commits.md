# A partial copy that has its activation took commits; one of an earlier release still can (open)

**Found by** an independent tester of the upgrade (a model), from the limits in [the design](../../activation.md).

**Symptom.** A tool copies a whole store, or puts a plain copy of a table's directory back into the store from which it was taken. It writes `write-token` and a part of
the log, and no marker yet. A node that runs meanwhile commits in place of an entry that has not arrived. The tool then overwrites or skips that entry, so an acknowledged write is lost.
Release c75ed3f refused most of these commits for 60 s, because it listed the table's objects before a node's first commit.

The automatic upgrade does the same to a table of an earlier release that is being copied when the store's first new node starts, if no object names a missing entry.

**Cause.** The token and its record are both there, and a partial log has the bytes of a complete, shorter one.

**First fix.** The record got the store's timestamp and version tag of the token. If either differed, a node listed the table once, and refused writes while an object
named a later entry. That missed a copy that lacked only deletes. A changed stamp did not count as proof of a copy, because `chown -R` changes the tag too.

**Fix.** A record counts only while the token has its stamp, so every copy needs `vlake activate`, and the listing is gone. Two facts complete the stamp:

| Case | What the token keeps | What decides |
| --- | --- | --- |
| `chown`, `chmod`, a relabeled volume | Its timestamp | Its file and its directory have the recorded creation time, so it stays active |
| `cp -a`, `cp -al` | Its timestamp | Its file or its directory has [another creation time](copy-over-its-original-counts-as-active.md). Linux lets no program set that time. |
| Replication of a bucket | Its timestamp and its ETag | The record has another bucket's name |

A replica with the same bucket name and metadata, as of MinIO's site replication, is the same store for a node. While it lags, it breaks the assumption that a read sees
each earlier write. The endpoint cannot be recorded, because the nodes of one store may use different ones. No replication was tested, only the comparison of the names.

**Cost.** A copy of a whole store needs one command for each table. So does a `chown` on a file system without creation times, and a rewrite of all objects in place.

**Why it cannot be ended for a table of an earlier release.** Such a table has no stamp, and the upgrade must need no command. Take a table with the entries 1 to N, of which
each registers a file of a source or deletes ids, and a tool that copies its objects in the order in which they were written. After entry N - 1 the
destination has the names, the bytes and the order of timestamps of a store on which an earlier node has committed N - 1 times and has stopped. That store must be upgraded. A wait does not
tell them apart, because the tool can pause for any time. So only a command for every old table would end this case.

A review proposed two more designs. Neither was built:

- Upgrade by itself only after a node has seen an old node renew its heartbeat. Each store whose old nodes were stopped first, as is every Python user's, would then need a command, which ends the promise that tables upgrade by themselves.
- Write the entries after an activation under a prefix of their own. The rest of the copy could not overwrite them, but the table would silently lack the entries that arrive late, which are acknowledged writes too.

A table of format version 4 has a stamp, so the upgrade to version 5 does not have this case.

**Workaround.** Start a store's first new node before or after the copy of an old table.

**Tests.** `copy_that_brings_its_activation_and_lacks_only_its_last_entry_takes_no_commit` and `python/tests/test_store_copies.py` pass.
`copy_that_lacks_only_its_last_entry_when_the_first_node_starts_is_not_upgraded` is an expected failure.
