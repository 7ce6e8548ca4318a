# A new export of a lost or overwritten file is refused if it has a deleted id (open)

**Found by** an independent review of the changed tests (a model). `table_recovers_from_a_lost_file` had required that such a call succeed, and now requires 400.

**Symptom.** An id is deleted, and its file is then lost or rewritten in place. A replacement whose new file has that id gets 400. At 081f52b it succeeded and the row stayed deleted,
unless a fold had applied the delete.

**Cause.** A tombstone does not tell whether the lost file had its id. If not, the added row is new, and [hiding it loses a row](bug-replacement-loses-new-row-after-earlier-delete.md).

**Why it is open.** No fix was tried, because either answer would be a guess. Leave the deleted ids out of the new file.

**Test.** `test_export_of_a_lost_file_keeps_a_deleted_row_deleted` in `python/tests/test_removal.py` is an expected failure.
