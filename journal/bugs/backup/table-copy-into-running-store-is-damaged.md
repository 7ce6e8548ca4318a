# An index node committed to a table that was still being copied into its store

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** The copy overwrote the node's entry, and the node answered `data_loss`.

**Cause.** A table counted as complete once entry 1 existed.

**Final fix.** A copy is read-only until it is [activated](../../activation.md). The rules below are deleted.

**Earlier fix.** A log with a gap does not open, and a backup [does not open](partial-copy-of-registered-files-takes-writes.md) without its end.
Any other table takes no commit while the store shows that it is incomplete. The first fix ended every such refusal after 60 s. Now a refusal has no time limit
unless a documented procedure can leave the same objects:

| Order of the copy | Evidence |
| --- | --- |
| The log last | A marker of a later entry. No documented copy has one, and an orphan record does not exempt it. |
| By path | A data file of a later snapshot, while the head's index and checkpoint are missing |
| The log first | None of the head's files exists. A removal of files and a drop still commit, for a table that has lost them. |

The listings read only the first 1,000 names of each directory. In a larger one, they now also read the names after the head's number, and those with more digits.

An independent tester of this fix (a model) found that a node relied on the listings from its first read of the log. It missed the objects that arrived later,
and had no listings if the log then ended with a drop. The listings now precede the first commit.

**Cost.** Four listings and a read in parallel before a node's first commit to a table, unless a peer has announced a commit of its own. A plain copy of a live table whose markers are newer than its log takes writes only after they are
deleted, as the manual of 0.1.0 asked. So does a table that has lost its last entries. One that has lost all its files and its index takes only their removal.

**What that left open.** No rule on the objects can refuse these three, because each has exactly the bytes of a table that must take commits:

- A copy that pauses for over 60 s with all objects of its head, and no later marker. The procedure of 0.1.0 for a live table gives that: it copies everything,
  and deletes the later entries and the markers.
- A copy that writes the log first, while its head has no data file that vlake wrote. That is the table as it was at that entry, at most without its index.
- A copy by path that has the head's data files and none of its index, while no missing entry adds a data file. That is a table that has lost its index, and must
  commit a rebuild. That it has no marker proves nothing, because GC writes one for the head.

A record outside the table's directory could tell that this store did not create the table. But a finished copy lacks it too, and must work without a further step.

A wait does not help either. A node must commit to the finished table after some time T, and a copy that pauses for longer than T gives it the same responses until then.
Nor can the commit protect itself, because the copying tool overwrites the entry without a condition. Only a step after the copy tells the two apart, and the rename
that the manual asks for is that step.

**Regression, fixed.** [Slow listings failed that first commit](../maintenance/slow-listings-fail-first-write.md).

**Tests.** The tests `copy_*` in the catalog's `activation.rs`.
`copy_without_markers_that_pauses_for_over_a_minute_takes_no_commit`, `copy_of_registered_files_that_writes_the_log_first_takes_no_commit` and
`copy_in_path_order_whose_missing_entries_add_no_file_takes_no_commit` were expected failures until the activation.
