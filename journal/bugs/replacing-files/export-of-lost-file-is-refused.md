# A new export of a lost or overwritten file was refused if it had a deleted id (partly open)

**Found by** an independent review of the changed tests (a model). `table_recovers_from_a_lost_file` had required that such a call succeed, and now requires 400.

**Symptom.** An id is deleted, and its file is then lost or rewritten in place. A replacement whose new file has that id got 400. At 081f52b it succeeded and the row stayed deleted,
unless a fold had applied the delete.

**Cause.** A tombstone does not tell whether the lost file had its id. If not, the added row is new, and [hiding it loses a row](rewritten-file-loses-row-after-unrelated-delete.md).

**Fix.** `Writer::find_lost_rows` looks those ids up in the id index, which has every row that no deletion vector has. An added row stays deleted if a lost file had a
deleted row with its id, and is new if no removed file had the id.

**Cost.** The call reads the leaves of those ids. Its outcome depends on the progress of the id index.

**Open.** The call still gets 400 if the id index does not cover the lost file. A run is written once 32 files or 65,536 rows follow the last one, so that concerns small tables
and the newest files. The catalog has no id of such a file, and either answer would be a guess. The entries of the vector index could tell for an indexed file, but only a scan
finds an id there, which was not tried. It also gets 400 if several added rows have the id, if the lost file's skipped ids are unknown, or, as at 081f52b, if a deletion vector has the row.

**Tests.** `id_index_tells_the_deleted_rows_of_a_lost_file_from_the_new_rows_of_its_export` and `id_index_does_not_decide_for_a_lost_file_after_its_end`, end to end.
`test_export_of_a_lost_file_keeps_a_deleted_row_deleted` in `python/tests/test_removal.py` shows the open case, as an expected failure.
