# A purge or a replacement changed the row that a search by id uses

**Found by** an independent tester of the known limits (a model). A tester of histories found the same for a deferred write that a flush
releases.

**Symptom.** Of two rows with one id, the older became the last one when its file was copied.

**Cause.** Rows were ordered by file id, and a copy gets a new one.

**Fix.** A copy's record has the origins of its rows, and lookups order the rows of one id by them. One origin for a whole file is wrong
when a compaction merges files that lie on both sides of a third. An origin for each row would take megabytes in the record of a shuffled
file. So a file has one origin, and exceptions for the rows whose id another row has too. A sync does not read the files that it removes,
and a lake table gives its rows no order, so its files have no origins.

**Cost.** A replacement of files that are not consecutive reads the ids of the files between them. It gets 413 if the exceptions exceed its
memory. A record of a file has one more byte.

**Tests.** `replacements_keep_the_order_of_rows_that_share_an_id` and `purge_keeps_the_row_that_a_search_by_id_uses`, end to end, and
`released_write_stays_before_the_later_rows_of_its_ids`.
