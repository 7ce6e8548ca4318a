# A delete with an earlier snapshot hid a new row of a replacement

**Found by** an independent tester of histories (a model).

**Symptom.** A delete that committed while a replacement was planned or pending hid an added row whose id no removed file had.

**Cause.** Those deletes were carried over to all rows of the added files.

**Fix.** The writer compares the ids of both sides, and records the rows that copy no live row in the file's `new_rows`. The tombstones up
to the snapshot in which the replacement takes effect do not hide them. Rejecting the commit after any delete would starve a compaction, and
would not help a pending one. A list of the new ids would be as large as the files, so they are a bitmap of rows.

**Cost.** A replacement now always reads all ids of both sides. If their hashes, 48 bytes a row, exceed a quarter of the memory for writes,
it compares them in [partitions](replacement-time-is-quadratic.md). That replaces the refusal of too many deleted ids. For a lost file, see
[the follow-up](rewritten-file-loses-new-row-after-earlier-delete.md).

**Tests.** `delete_before_a_replacement_takes_effect_hides_its_copies_and_none_of_its_new_rows` in the simulator, for a planned, a
replanned, a pending and a released replacement.
