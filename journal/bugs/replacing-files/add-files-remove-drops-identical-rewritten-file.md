# A replacement from a directory lost a rewritten file with the same bytes

**Found by** an independent tester of the fixes to the clients (a model).

**Symptom.** A job exported a partitioned dataset again, and `add-files DIRECTORY --remove` with all old files dropped the rows of
the partition that had not changed, with exit code 0.

**Cause.** The node took every unchanged file of `remove` for the input of a compaction, and left it out.

**Fix.** The writer checks that assumption: the added files must have [each live row](add-files-remove-drops-file-with-equal-vectors.md) of such a
file. Otherwise the call gets 400, which says how to keep the file and how to drop it. An
export need not rewrite an unchanged file, so times cannot decide it.

**Cost.** Such a replacement reads its files. A compaction that drops rows and leaves its input in the added directory must name its new files.
A file that is rewritten in place with new vectors for the ids of an unchanged one is refused.
`replacement_registers_a_rewritten_file_under_every_spelling` had expected that guess, and now has both cases.

**Tests.** `test_replacement_does_not_drop_an_unchanged_partition`, `test_replacement_does_not_drop_an_unchanged_file_whose_ids_another_has`
and `test_directory_is_compacted_repeatedly_beside_its_old_files` in
`python/tests/test_removal.py`.
