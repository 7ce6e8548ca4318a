# A delete by filter missed the rows of a deferred append that had returned

**Found by** an independent tester (a model).

**Symptom.** `append?defer=true` returned, a delete with the filter `id = 2` returned 200, and row 2 appeared with the rebuild. An update missed such rows too.

**Cause.** A deferred write is ordered by its commit, but the selection read only visible files.

**Fix.** A row change also looks for its rows in the files of the acknowledged pending writes that may precede it: with the filter, or in the id index, which covers pending files. If it finds one, it waits until that write is visible, and
selects then. Otherwise it does not wait, so a bulk load blocks no change of other rows. It reads each pending file once, however many attempts follow. A dry run waits too, but [releases nothing](dry-run-releases-deferred-rows.md).

**A failed attempt.** The dry run first added the matching deferred rows to its count, without a wait. The tester's history checker reported that: the count was not that of its `filter_snapshot`.

**Options that were not built.**

- *Wait for all deferred writes.* Each update of a live table would wait for the rebuild of a bulk load.
- *Delete by position in the pending files, at once.* The state can express that, and a takedown would not wait. But `row_count` would no longer be the count of `filter_snapshot`, which the API promises, and an update would make single rows
  of a deferred append visible before the others. It is the next step for deletes, if that promise may change.
- *Release the write.* That abandons the running build, so repeated takedowns could starve it.

**Cost.** Availability: a change that selects a deferred row waits for the rebuild, and its visible rows stay unchanged until then. A delete by `ids` does not wait. During a deferred load, each change also reads the filter's attributes of
the pending files, or the ids of those that the id index lacks.

**Test.** `row_change_reaches_the_rows_of_an_earlier_deferred_append`.
