# A compaction put a purged row back into the index

**Found by** an independent tester of backups and purges (a model), and a model's history checker.

**Symptom.** Registered files were compacted while a purge waited for the retention. When it was done, a delta and the disk cache had the deleted row's attribute.

**Cause.** The new file has the deleted row, and a delta encoded every row of its files.

**Fix.** Once a table has had a purge, a delta stores a deleted row of a registered file without attributes, and with the vector of a neighbor in the file.
That covers syncs, and compactions after the purge. Two nodes may now build different deltas of one file, so one whose files are covered already is not
announced. Also, a merge of an old generation's deltas no longer stages its output under a newer head, where the purge's sweep would miss it.

**Cost.** Up to two lookups of the deletes for each row of a delta, in tables that have had a purge.

**Tests.** `compaction_during_or_after_a_purge_puts_no_deleted_value_into_the_index` in `vlake-node`. No test forces the two races.

**Rejected designs.** Leaving the entry out would bring the row back: a fold learns the position from the entry, and the delete then retires. A constant
vector would put all such entries into one cluster. A second rebuild would let regular compactions delay a purge forever.
