# A purge lists a compacted file that holds no deleted row (open)

**Found by** an independent tester of purges (a model). It came with [the count of deleted skipped rows](purge-omits-file-with-deleted-skipped-row.md).

**Symptom.** An id is deleted, and added again without a vector. Its file is compacted with an older one that has a skipped row. A purge lists the new file with one deleted row.

**Cause.** As in [the refusal of such a row's vector](../replacing-files/filled-null-vector-is-refused-for-earlier-delete.md), the copy has the earliest `start_snapshot` of the removed files, and
every later delete counts. The copy of a file of 081f52b counts the deletes from the table's creation.

**Why it is open.** No fix was tried: a snapshot for each row changes the stored record. The earlier fix stays, because omitting a file with a deleted row is worse.

**Test.** `test_purge_omits_a_compacted_file_whose_skipped_row_was_added_after_its_delete` in `python/tests/test_row_matching.py` is an expected failure.
