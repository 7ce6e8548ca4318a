# Binding a table to its source

## Problem

A sync used to follow whatever table had the source's name or directory. A catalog's replica can answer with an older state, and a request can
arrive late, so the node had to tell "the operator has swapped the table" from "this answer is old". Both give the same request. The code
guessed from three clocks (the writer's, the client's and the node's), the table's name in its catalog and a list of 16 replaced tables, in the 322 lines of
`iceberg/history.rs`. The clients had a second protocol, `is_superseded`, for late requests.

Each fix made the guess narrower. At c75ed3f seven known issues remained in which a table got the rows of a dropped or older source. A review (by a model)
reproduced two more on the release binary: a metadata file that is dated 30 s ahead and has left the metadata log restored a deleted row for good, and so did a stale answer
after `register_table`. Five further tests were expected failures because the guess refused a legitimate swap.

## Options

| Option | Result |
| --- | --- |
| Order two tables by their times | The previous design. A rename writes no file, so no time orders it. |
| The node asks the catalog after it has read the head | It orders the requests, but a stale replica is still stale. The node would also need the catalog's credentials, and call URLs that requests name. |
| Bind the table to a UUID, move only forward, and make every other change explicit | Chosen. The Iceberg specification requires a refresh to fail when the UUID changes. |

The cost: a source that is created again or swapped now needs `vlake sync --replace-source`, and its followers exit. In return no answer of a catalog and no
delayed request can replace a table's rows.

## The design

`SourceBinding::check_successor` is the rule. The sync calls it before it lists any file, and `apply` calls it again. A replacement has a higher epoch. It is a
compare-and-swap: the request names the epoch that its client has read, and the commit names the version that was planned on. It always commits, even if no file changes,
because otherwise an abandoned earlier replacement could still take effect afterwards. Its idempotency key turns the repeat after a lost response into a success.

The epoch is the planned snapshot plus one, and not a counter. Snapshot ids do not repeat after a detachment or a drop, and the state needs no further field.

There are two error codes, because followers must treat them differently. `stale_metadata` is usually a replica that will catch up, so a follower waits. `source_mismatch`
never ends by itself, so it exits.

## Ordering Iceberg metadata files

The review proposed: the synced file is in the new file's log, or the sequence number is higher. A rollback records the first file of the abandoned branch. Both needed more.

| Gap | Considered | Chosen |
| --- | --- | --- |
| The sequence number is always 0 in format version 1, and the log has 100 entries by default. A follower that was down for longer would be refused. | The number in the file's name: it is a convention, and begins again when a table moves to another catalog. The snapshots' parent ids: after a rollback, the stale snapshot descends from the current one. | Follow the log of the oldest logged file, for up to 256 files. It is only needed if the sequence numbers are equal or a branch was abandoned. |
| The first abandoned file leaves the logs of its descendants, whose sequence numbers may be higher than any that the table has seen. | Refuse whatever has no proof by ancestry. That would refuse plain use for good, in a table that deletes its old metadata files. | After a rollback, the ancestry is followed first. If it is broken, the file must have a snapshot that was synced after the rollback. |
| A second replacement returns to the first abandoned file. The rest of that branch would then descend from the synced file. | | All abandoned commits are recorded, up to 1,024. |
| A higher sequence number was accepted from any branch. An independent tester (a model) synced a restored source, and a stale answer then replaced its rows by those of the longer, abandoned branch. | Prove the fork from the metadata logs: that needs the deleted files, and would refuse every commit of a writer that keeps no log. | The binding has the id of the snapshot with its sequence number. A file with another snapshot under that number is refused. It costs no read. |

The first design let a sequence number above all synced ones decide after a rollback too. That was wrong: the abandoned branch can have grown after its last sync.
Refusing everything without ancestry would have refused a table that deletes its old metadata files after each long pause, so a shared snapshot counts as ancestry.

A file is identified by a hash of its name and its `last-updated-ms`, which format version 3 recorded too. The time is only compared for equality.

## Tables of earlier releases

Every fingerprint has the UUID, so `legacy.rs` derives a binding with epoch 0. Format version 2 recorded only the sequence number and the snapshot. Accepting any file with an equal
number let a stale answer undo a rollback, and in Iceberg's format version 1 every commit, so such a file must also have that snapshot,
and [must not precede a rollback to it](bugs/upgrade/stale-response-undoes-rollback-after-upgrade.md).
No earlier release recorded the file's path, so the first replacement searches the 256 newest files beside the named one for it. Without that, the commits between the two were not abandoned.
Format version 3 recorded only the file: its first sync needs the ancestry. Using the recorded time for that one sync would have kept the first of the two
reproduced bugs. The fallback that kept the files of format version 2 when a full listing needed too much memory is gone; such a sync gets 413.

## Limits

One case stays open: [a restore that no sync has seen, and that no replacement follows](bugs/lake-tables/stale-response-restores-unseen-commits.md).

## Tests

`python/tests/test_source_binding.py`, `test_history_upgrade.py` and `test_superseded_syncs.py` use the real writers. Each refusal is checked in three steps: the error, the unchanged table, and the rows after the
command that the message names. `source_only_moves_forward_within_its_epoch` checks the rule in `apply`. They replace the tests of the guesses, which asserted that a
plain sync follows a swapped or recreated source.

A tester's script created a Delta table again on S3, with a commit of the same size in the same second, and expected plain syncs to follow it. It now gets `source_mismatch`.
`test_source_that_was_created_again_within_the_same_second_needs_a_replacement` has that input: it checks the refusal before and after a further commit, and then the rows.

## How Iceberg versions are compared

A file is on another branch if it has another snapshot under the synced file's sequence number. An Iceberg file's ancestors are those in its `metadata-log`. Where that does not decide, a sync follows the logs of up to 256 older files,
for as long as they exist.

A replacement with a file of the same Iceberg table states that the source is at that file, and abandons the commits after it. That includes those
that no sync has seen, which it finds among the 256 newest files of the metadata directory. The table records up to 1,024 of
them, and refuses them and their descendants until another replacement names one. From then on a higher sequence number counts only if
the file still has the last snapshot that was synced since. If the source commits while the replacement runs, that commit can be abandoned too,
and you must replace the source again.
