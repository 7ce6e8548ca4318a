# An update reversed the rows of one id

**Found by** two independent testers (models).

**Symptom.** A compaction stored the later row of an id first, and the table kept their order. An update of another column then reversed it, so a search by that id used the older vector.

**Cause.** A copy has no origins, so the order of staging is the order of the rows. The update sorted files by the origin of their first row, and ignored the exceptions. The same mistake had three more forms:

- The new rows of a replacement's file were staged with its copies, and so before rows that are older.
- Files were sorted only within pages of 1,024.
- After a purge or a compaction had moved a selected row, the next attempt staged that row behind the copies that it kept.

**Fix.** `order_rows` sorts all selected files, with the new rows of each as a part of their own. If a selected row is an exception, it reads the ids, and moves each row that would precede an earlier one of its id to a further pass.
`discard_copies` also discards the later copies that share an id with a discarded one.

**Options that were not built.** Sorting all rows by origin needs no ids, but a shuffled file then falls into runs of about two rows, each with its own reads. Discarding all copies after an invalid one needs no ids either, but a large
update would start again for each part of a purge.

**Cost.** One pass over the ids of the selected rows, only if one of them shares its id and was compacted. A file is read once more for each descent in the stored order of its most shuffled id. After a purge or a compaction of selected rows, the
ids of the later copies are read.

**Tests.** `update_keeps_the_order_of_rows_that_a_compaction_has_shuffled` and `update_keeps_the_order_of_rows_of_which_a_purge_moves_one_meanwhile`.
