# A file with a null vector cannot be rewritten in place after a folded delete

**Found by** an independent tester of the fixes of the clients (a model).

**Symptom.** A file is registered with `--skip-null-vectors`, a delete or upsert of other ids is folded, and the file is overwritten, even with the same rows in
another codec. Its replacement gets 400, which names an id that was never null. Exact searches and reads of its vectors get 500 until the file is removed.

**Regression** of [the fix for filled null vectors](filled-null-vector-returns-deleted-id.md). 081f52b passes.

**Cause.** `read_sides` sets `lost_skipped_rows_path`. Every copy of a lost file's row is `Match::New`, so `match_filled_rows` refuses it.

**Fix.** The file's layout records its skipped ids, and only a row with one of them may be a filled one. The log tells whether its id was deleted. See
[the rule for skipped rows](filled-null-vector-returns-deleted-id.md) for the cost and the limits.

**Test.** `test_file_with_a_null_vector_can_be_rewritten_in_place` in `python/tests/test_row_matching.py`.
