# Updates fragmented a table with two schemas

**Found by** an independent tester (a model), before the release. It is fixed.

**Symptom.** A table had 20,000 rows in one appended and one registered file. After about 200 updates of up to 500 random ids or of a range of rows, beside deletes and purges, it had 10,220 files.

**Cause.** An update merged the copies of adjacent source files with one schema, to keep the order of the rows that share an id. The copies of two schemas alternate, so each update wrote about one file for each source file.

**Fix.** `group_parts` gives a source file's rows to the last new file with their schema, unless a later new file has one of their ids. It hashes the ids that the copy has read anyway.
The same workload then left 299 files, and its slowest update took 10 s in place of 25 s. Those are single runs of a development build on a busy machine.

**Still so.** An update writes separate files for each set of columns that its rows name: 1,570 files for 3,000 rows with random subsets of 12 columns.

**Test.** `test_update_writes_one_file_for_each_schema_and_keeps_the_order_of_an_id`.
