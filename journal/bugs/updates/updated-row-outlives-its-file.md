# An updated row outlived its removed file (open)

**Found by** an independent tester (a model).

**Symptom.** A row of a registered file was updated, and the file was then removed. The row stayed. If the file was replaced by one with new vectors, the row kept its old vector. Both calls succeeded.

**Cause.** An update deletes the row by position, and writes a copy into a file of the table. Nothing linked the copy to its origin, and one file has the copies from many.

**Fix.** A copy's file records which of its rows descend from which registered file, in `registered_sources`. Later updates and purges map those rows. A compaction's output records the deleted rows that stand for copies, so the link survives it.
A call is refused if it only removes such a file, or if it has another vector for a live copy. The error names an id and the ways out: a delete or an upsert, or `keep_updated_rows`.
An update that commits during the call causes a conflict, and the check runs again.

| Option | Why not |
| --- | --- |
| Delete the copies with their file | Another program may remove a file because all its rows are deleted, which they are after an update of all. Or it compacts in two calls. Both would silently lose every updated row. |
| Give the copy the new vector | The copy does not tell which of its columns the update has set, so the new file's other values would be lost, or the update's. |
| Find the copies by id and vector, with no record | A `get` with an `upsert` leaves the same id and vector, and that row must stay. A lost file has no ids. |
| Refuse the removal of every file with deleted positions | It refuses plain use. |
| Refuse without an option | The ids of a lost file are unknown, so it could never be removed. |

**A failed attempt.** The field was first left out while it was empty. Stored records are tagged, but a forwarded commit is positional, so no forwarded append could be decoded. The catalog's tests showed that.

**What it does not cover.** A replacement whose files lack the row keeps the copy, which from then on belongs to no registered file. A compaction that drops the deleted positions, as a purge demands, sends the same request
as an export that means to drop the row. Copies that an earlier release wrote have no record.

**Cost.** [A few bytes for each source](copies-exceed-memory-limit.md) in a copy's record, and a field of format version 5. A removal of a table with updates reads the deletion vectors of its files. If they have any, it reads the records of all later files.
A replacement then also reads the ids of the copies and of the added files, and both vectors of each updated row. None of that was timed. A removal that succeeded before can now get 400.

**Tests.** `python/tests/test_updated_copies.py`. `test_updated_row_follows_the_removal_of_its_file` now asserts the refusal, follows its advice, and then asserts the same rows as its expected failure did.
