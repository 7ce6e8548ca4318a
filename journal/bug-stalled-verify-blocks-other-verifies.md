# A `verify` with a stalled source blocks those of healthy tables (open)

**Found by** an independent tester of the catalog's fixes (a model).

**Symptom.** While another table's source was paused, the `verify` of 10 rows on a directory had no answer in 60 s, and took 42 s in a second run.

**Regression** of [the shared memory budget](bug-verify-exceeds-memory-limit.md), before which it answered at once.

**Cause.** `Verification::read_file` holds the shared `verify_budget` during its reads of the source.

**No fix was tried.**

**No test.** The tester's case pauses MinIO during a running call, which is not deterministic.
