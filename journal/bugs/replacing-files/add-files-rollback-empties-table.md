# The rollback of a replacement emptied the table

**Found by** an independent tester of the fixes to the clients (a model).

**Symptom.** After `add-files v2 --remove v1/a.parquet`, `add-files v1 --remove v2/a.parquet` left no rows, with exit code 0.

**Cause.** The fix for replaced files that were registered again made the node skip the removed files of a directory, also where
they were the files that the caller meant.

**Fix.** A replacement skips a file that an earlier commit removed only if its added files have the live ids of all files that it
removes. Otherwise it gets 400. Naming the file registers it again.

**Cost.** A rollback names its files. So does a rewrite in place in a directory that still holds removed files, since the old ids cannot be read.

**Test.** `test_rollback_to_a_directory_does_not_empty_the_table` in `python/tests/test_removal.py`.
