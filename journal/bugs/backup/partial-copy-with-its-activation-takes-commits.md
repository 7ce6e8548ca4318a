# A partial copy that has its activation takes commits (open)

**Found by** an independent tester of the upgrade (a model), from the limits in [the design](../../activation.md).

**Symptom.** A tool copies a whole store, or puts a plain copy of a table's directory back into the store from which it was taken. It writes `write-token` and a part of
the log, and no marker yet. A node that runs meanwhile commits in place of an entry that has not arrived. The tool then overwrites or skips that entry, so an acknowledged write is lost.
Release c75ed3f refused most of these commits for 60 s, because it listed the table's objects before a node's first commit.

The automatic upgrade does the same to a table of an earlier release that is being copied when the store's first new node starts, if no object names a missing entry.

**Cause.** The token and its record are both there, and a partial log has the bytes of a complete, shorter one.

**What is fixed.** A table that was activated in another store has a new token, so it is read-only when it returns. A tool that copies in the order of the paths writes the token last.

The record now holds the store's timestamp and version tag of the token. `cp -a` keeps the first and S3 keeps the second, but no tool keeps both. If either differs, a node lists the
table once, and refuses writes while an object names a later entry. That restores the protection of c75ed3f, without its 60 s and without its
[listing before every node's first write](../maintenance/slow-listings-fail-first-write.md). Opening a table takes one more request, in parallel with the read of the record.
The listing is one background task for all callers. At first each request ran its own, so a listing that took longer than a call never ended, and it delayed the first search.

**Why it is open.** If no object that has arrived names a missing entry, the partial copy has the bytes of a complete one. Taking a changed stamp for a copy that needs
`vlake activate` would end that, but `chown -R` or a change of the storage class would then make a live table read-only.

**Workaround.** Start no node on a copy of a whole store until it is complete. Delete `_active/TABLE` before a plain copy returns. Start a store's first
new node before or after the copy of an old table.

**Tests.** `copy_that_brings_its_activation_before_the_end_of_its_log_takes_no_commit` passes.
`copy_that_brings_its_activation_and_lacks_only_its_last_entry_takes_no_commit` and
`copy_that_lacks_only_its_last_entry_when_the_first_node_starts_is_not_upgraded` are expected failures.
