# An interrupted backup made the earlier one unreadable

**Found by** an independent tester of backups and purges (a model).

**Symptom.** A node was killed while a second backup copied the log. Every call on the copy then gave `data_loss` for a checkpoint that had never been copied.

**Cause.** Entries were written in ascending order. If the backups are further apart than the retention, the copy's head passes through expired snapshots, whose
objects the copy never gets.

**Fix.** The backup stages the new entries in bundles, and commits by one put-if-absent of a placeholder at the next entry. Whoever reads a placeholder
writes the entries and replaces it. [The format](../../../docs/format/catalog.md#backups) has the steps.

**Cost.** The copy has three new kinds of object. Each search for the head of any table takes one more request. The first node on a copy whose backup
stopped after its commit writes the remaining entries before it answers, and an older release cannot open that copy until then.

**Tests.** `backup_that_stops_after_any_write_restores_the_old_or_the_new_snapshots` in `vlake-node` fails all writes after the n-th, for each n. It restores
the copy, compares the ids of every retained snapshot, and completes the backup.

**Rejected designs.**

| Option | Why not |
| --- | --- |
| Write the first new entry last | The search for the head skips gaps, so it finds the later entries. A node that wins the first entry gets a mixed log. |
| A marker that names the last complete head | A node could read that head, but could not commit without deleting entries, which races with a paused backup. |
| An entry that jumps to the new head | The logs then differ, and every reader of consecutive entries needs a second case. |
