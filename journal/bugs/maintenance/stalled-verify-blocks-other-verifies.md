# A `verify` with a stalled source blocks those of healthy tables

**Found by** an independent tester of the catalog's fixes (a model).

**Symptom.** While another table's source was paused, the `verify` of 10 rows on a directory had no answer in 60 s, and took 42 s in a second run.

**Regression** of [the shared memory budget](../memory/verify-exceeds-memory-limit.md), before which it answered at once.

**Cause.** `Verification::read_file` held the shared `verify_budget` during its reads of the source.

**Fix.** The read of a file in a source is cancelled during a stall and then repeated, [as in a registration](../lake-tables/stalled-source-blocks-appends.md).

**Cost.** As there.

**Test.** `verify_with_a_stalled_source_blocks_no_other_verify_and_resumes`.
