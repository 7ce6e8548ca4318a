# An export of a lost file without an id index is refused if it has a deleted id (open)

**Found by** an independent review of the changed tests (a model).

**Symptom.** A lost or overwritten file is replaced by an export with a deleted or upserted id. The call gets 400 if the id index does not cover the file, or the export has that id twice.

**Cause.** Nothing tells whether the lost file had that id, so the row is either deleted or new.

**Why it is open.** Hiding it [lost a row](rewritten-file-loses-row-after-unrelated-delete.md), and adding it can return a deleted one. [The id index](export-of-lost-file-is-refused.md) decides for larger tables. A digest of each file's ids would decide only for an export with the same ids, and was not built.

**Test.** `test_export_of_a_lost_file_keeps_a_deleted_row_deleted` in `python/tests/test_removal.py` is an expected failure.
