# A rewrite in place of a file with many null vectors is refused (open)

**Found by** an independent tester of replacements (a model). f488cb4 has it too, and 081f52b does not.

**Symptom.** A compacted file has 257 null vectors and the live row of an earlier upsert. A rewrite in place that only adds a column gets 400, and reads of the
overwritten file get 500.

**Cause.** The file has more skipped ids than its record holds, and the old content is gone. So every added row may be a filled one, also the upserted one.

**Why it is open.** Without the skipped ids, acceptance could return a deleted id. The file's checksums cover blocks of several columns, so they cannot show that
the ids are unchanged, and equal positions of the null vectors do not show it either. Write the new content to a new path.

**Test.** `test_compacted_upsert_beside_many_null_vectors_can_be_rewritten_in_place` in `python/tests/test_row_matching.py` is an expected failure.
