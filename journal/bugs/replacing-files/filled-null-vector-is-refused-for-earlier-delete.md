# A filled null vector is refused for a delete that preceded its row (open)

**Found by** an independent tester of replacements (a model). f488cb4 has it too, and 081f52b does not.

**Symptom.** An id is deleted, and added again without a vector. Its file is compacted with an older one that has a skipped row. A replacement that fills in the
vector gets 400.

**Cause.** A file has one `start_snapshot` for all its skipped rows, and `finish_matching` takes the earliest of the removed files.

**Why it is open.** No fix was tried: a snapshot for each row changes the stored record. Add the filled row in a request of its own.

**Test.** `test_row_added_after_its_delete_can_be_filled_beside_older_rows` in `python/tests/test_row_matching.py` is an expected failure.
