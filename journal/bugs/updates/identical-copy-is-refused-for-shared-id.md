# An identical copy of a file was refused for a shared id

**Found by** an independent tester (a model). It was a regression of the [check of updated rows](updated-row-outlives-its-file.md), and never released.

**Symptom.** Two updated rows had one id, and a compaction put them in two files. The replacement of one of those by an identical file got 400.

**Cause.** Both files inherit the same source, and only the id told which copies belong to a file. So the copy of the other file's row seemed to hide a new vector. A removal had the same mistake.

**Fix.** A copy of an inherited source belongs to a removed file only if that has a linked row with its id and its vector. If the removed file is lost, any copy of the source may belong to it, as before.

**Rejected.** Accepting an added row that has the vector of any copy with its id. It would miss a row that gets the vector of the other one.

**Cost.** Before such a refusal, the call reads the ids of the removed files and the vectors of the matching rows.

**Test.** `test_copy_with_a_shared_id_belongs_only_to_the_file_with_its_vector` in `python/tests/test_updated_copies.py`.
