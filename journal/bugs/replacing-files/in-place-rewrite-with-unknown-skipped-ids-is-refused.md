# A rewrite in place is refused if the old skipped ids are unknown (open)

**Found by** an independent tester (a model).

**Symptom.** A file with null vectors is rewritten in place after deletes or upserts. The replacement can get 400, and reads of the overwritten file then fail.

**Cause.** The old content is gone, and the record lacks its skipped ids: an earlier release has registered it, or it has too many and the rewrite changes them. So every added row may be a filled one.

**Why it is open.** Acceptance could return a deleted id. [A digest](in-place-rewrite-with-many-null-vectors-is-refused.md) and [a proof that the file is no copy](../upgrade/upgraded-in-place-rewrite-is-refused.md) have narrowed it. Write the new content to a new path.

**Test.** `test_file_of_an_earlier_release_can_be_rewritten_in_place_after_an_expired_delete` in `python/tests/test_row_matching.py` is an expected failure.
