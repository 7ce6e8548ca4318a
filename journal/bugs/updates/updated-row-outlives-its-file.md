# An updated row outlives its removed file (open)

**Found by** an independent tester (a model).

**Symptom.** A row of a registered file is updated, and the file is then removed. The row stays. If the file is replaced by one with new vectors, the row keeps its old vector.

**Cause.** An update deletes the row by position, and writes a copy into a file of the table. Nothing links the copy to its origin once the update has committed, and one file has the copies from many.

**Not attempted.** The catalog would have to keep each copy's origin through later updates, purges and compactions. The ids alone are no substitute: a row with the same id may come from an upsert or another file, and must stay.
Refusing the removal of every file with deleted positions would refuse plain use.

**Test.** `test_updated_row_follows_the_removal_of_its_file` in `python/tests/test_written_results.py`, as an expected failure.
