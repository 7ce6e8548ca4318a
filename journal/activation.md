# Activation of tables, and the automatic upgrade

## Problem

A node could not tell a finished table from one that was still being copied into its store, or from a backup. It guessed: four listings before the
first commit, a sample of 32 objects, a wait of 60 s, an orphan record, and two predicates (`is_standby_copy`, `should_defer_commits`) for the commits
that no client had asked for. [Three kinds of partial copy](bugs/backup/table-copy-into-running-store-is-damaged.md) had exactly the bytes of a complete
table, so no further rule could help. `verify` [committed to a backup](bugs/backup/verify-commits-to-backup-with-damaged-record.md) whose record was damaged. A
study of the known issues proposed an explicit step, and estimated two days. It built no prototype.

## Decision

A table is read-only unless this store has activated it. The check is in `put_entry`, which every entry passes, in `submit`, so that a refused
write stages nothing, and in the GC round. It is an atomic flag after its first success. Opening a table takes two more reads, beside the search for the head. At first they
were left to the first write, and 60 concurrent first writes then spread over more log entries. A first creation takes two more puts. These are counts; no latency was measured.

| Where the fact is recorded | Result |
| --- | --- |
| `_active/TABLE/UUID`, as the study proposed | Rejected. The most common restore puts a backup over the same table, whose record then still matches. A log that ends with a drop has no uuid, but takes a creation and deletions. |
| The same, plus the backup record that was seen at the activation | Rejected. A copy that writes the log first has no backup record yet. |
| A record with the last known entry, updated in the background | Rejected. It is late by design, and costs puts on every busy table. |
| A record bound to the store's timestamp of an object | Rejected. `cp -a` keeps timestamps and `aws s3 sync` does not, so the result would depend on the tool. |
| A random token inside the directory, and a record outside that is named after it | Chosen. No backup has a token, no copied directory has the record, and deleting a directory invalidates its record. |

Both objects are written by put-if-absent, before the first entry, so a crash leaves at most an activation without a log.

**Copies of a whole store** bring both objects. So does a plain copy of a directory that returns to its own store. The record therefore holds the token's timestamp, version tag
and bucket, and [counts only while the token has them](bugs/backup/partial-copy-with-its-activation-takes-commits.md).

The check first required the recorded size of registered files too. A file that its owner had rewritten in place then blocked the upgrade, and with it the
commit that registers the new content. Now such a file need only exist.

`--force` exists because a table with a lost data file could otherwise never commit that file's removal.

## The upgrade

A manual `activate` for each table at an upgrade was rejected: a program that follows the manual must keep working.

- **Which tables.** The first plan listed the tables when the first new node starts. That misses those that old nodes create during a rolling restart. So the list is
  written when the last old heartbeat has expired. A table that has ever had a record is not activated again, so a later restore of an old copy stays read-only.
- **Old nodes.** New heartbeats have one byte of payload, so one listing tells the releases apart, and a node that restarts on its address replaces its old heartbeat at once.
  A separate directory would have cost 20 s after each kill. The version of `cluster.identify` keeps the clusters apart, because every other call needs its answer.
  Heartbeats only protect the availability of old nodes: one that is missed fails on the first entry of version 4.
- **Crashes.** The record comes before the migration, and any node migrates an active table that needs it.
- **Writes.** A write starts the upgrade itself and waits 1.5 s for it, so a Python process can append right after it connects.
- **Backups of 081f52b.** I assumed that every backup has a record. These have none, and their tables have the bytes of live ones without the markers. A live store that is a second old has
  no marker either. So the evidence is the store's: `_cluster/clock`, or a secret that no new node has created. A backup on which an old node has run counts as live,
  and a table that only a Python process of 081f52b has had open, for less than one GC round, is told by the order of its writes (see below). The fixtures of version 2 were stored without `_cluster`, and got a clock object.

## What an independent tester (a model) found

Each case was reproduced with the released binaries, except that the second and the fourth need only the current one.

| Case | Cause | Fix |
| --- | --- | --- |
| An old table with a lost key chunk or deletion vector object could never be written to or dropped, also after `--force`. c75ed3f accepted writes. | The upgrade had to rewrite every object | A forced upgrade keeps the reference, so the object can still be restored. It never gives damaged content a path hash. |
| A table that was moved to another store and back took commits while it was still being copied | It kept its token, whose record had stayed in the first store | `activate` replaces a token that came with a copy |
| The first new node, started during the copy of an old table, upgraded the part that had arrived | An earlier snapshot passes the check of `activate` | The automatic upgrade also lists the table once, and refuses an object that names an entry after the head. `activate` does not, because an interrupted backup leaves such objects. |
| `activate` on a node that ran during a restore wrote nothing, and the table was read-only after a restart | It trusted the cached activation | It reads the store |
| A backup that 081f52b had made of a table of 0.1.0 was upgraded | Only entries of version 2 counted as the end of such a backup | Those of version 1 count too |
| A store that a short standalone node of 081f52b had written stayed read-only | It has the paths and bytes of a backup | The timestamps decide, as the last evidence: only a writer stores objects and entries in turn. A table without files, or with equal timestamps, still needs `activate`. |

Two cases stay open: [an old table that is being copied when the first new node starts](bugs/backup/partial-copy-with-its-activation-takes-commits.md), and
[an old backup on which an old node has run](bugs/backup/old-backup-on-which-a-node-has-run-is-upgraded.md).

## Costs

- A restore needs one command.
- Opening a table lists its markers, beside the search for the head. That ends the [stale answers after the loss of a marked entry](bugs/maintenance/lost-last-entry-with-marker-passes-verify.md).
- A query node on a backup no longer commits a higher search effort.
- The upgrade of a table takes a request for each of its objects on every node that runs it, and writes wait for that.

## Checks whose precondition is gone

| Check | Why | Replacement |
| --- | --- | --- |
| The reproduction of [the refused backup](bugs/backup/refused-backup-corrupts-restored-table.md) | It appends to a backup without activating it, and now gets 409 | `commit_to_the_copy_before_any_write_of_a_backup_keeps_its_table_readable` activates the copy, and races the commit with each write of the backup |
| `log_that_is_still_being_copied_takes_no_commit`, `copy_of_a_table_with_an_orphan_record_takes_no_commit` | They expect a commit after 60 s | The tests `copy_*` of the catalog's `activation.rs`, which refuse commits until the activation, also on the complete copy |

## Test with the released binaries

`benchmarks/check_upgrade.py --rows 20000` ran once from each release to a development build, with searches and writes throughout. No search failed, and
every answer was right. The script kills a node when the token appears, so the point of that kill varies; the Rust tests stop a node at each write.

| From | Searches | Lowest recall of a phase |
| --- | --- | --- |
| 9d0efc9 | 951 | 0.989 |
| 081f52b | 933 | 0.997 |
| c75ed3f | 936 | 0.997 |

## How a backup of 0.2.0-dev is recognized

The backups of 0.2.0-dev have no record that tells them from tables. So a table of that release counts
as a backup, and needs `vlake activate`, if it has no `markers` directory, no node of an earlier release has left an object in `_cluster`, and the store's
timestamps do not show that its files and its log entries were written in turn.

## Further rules

A node reads the token and the record until it has found them, or until a peer announces an entry that it has written.

If no earlier node has run on the store, a table of version 1 or 2 without markers counts as a backup, unless none of its objects is older than the entry that it names, and one is newer than that entry and older than the last.

A restored table can have objects that name an entry after its head. A purge deletes them.
