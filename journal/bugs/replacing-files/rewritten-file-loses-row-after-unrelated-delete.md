# A file that was rewritten in place lost a row whose id was deleted in another file

**Found by** independent testers of histories and of writes (models).

**Symptom.** The replacement answered 200, and the new row was in `deleted_rows` for good.

**Cause.** The old content cannot be read, so the file counts as lost. Every id with a tombstone then counted as one of its deleted rows,
although a tombstone covers all older files.

**Fix.** The call is refused if an added row has such an id. The message names the id and two ways on: a new path, or a removal and a
registration in two calls. For the files that it covers, [the id index tells the answer](export-of-lost-file-is-refused.md).

**Cost.** The replacement of any other lost file by an export that still has a deleted id is refused too. It used to be right by chance.

**Tests.** `file_that_is_rewritten_in_place_loses_no_row_to_a_delete_in_another_file` and `table_recovers_from_a_lost_file`, end to end.
