# A compacted file whose null vectors are filled in place returns a deleted id

**Found by** an independent tester of the fixes of the clients (a model).

**Symptom.** The ids of two skipped rows are deleted and upserted, and a compaction keeps their null vectors. Before a fold, its output is overwritten with
those vectors and replaced. The first id is back, and the second has two rows.

**No regression.** 081f52b has it too, and [the fix for filled null vectors](filled-null-vector-returns-deleted-id.md) missed it.

**Cause.** `read_sides` checks an unreadable file with `origins` only for retired tombstones. `check_lost_rows` misses the live ones, which precede the file id
of the copy.

**Fix.** A copy inherits `start_snapshot`, and every later delete counts, live or retired. The call gets 400. See
[the rule for skipped rows](filled-null-vector-returns-deleted-id.md).

**Test.** `test_filling_a_compacted_file_in_place_returns_no_deleted_id` in `python/tests/test_row_matching.py`.
