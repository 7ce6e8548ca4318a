# Slow puts on MinIO give writes 503 in place of 429 (open)

**Found by** the developers (models), in the history check on MinIO.

**Symptom.** MinIO is short of CPU, or its writes take over about 0.3 s. Some writes take over 3 s or get 503.

**Cause.** Admission does not refuse a write whose requests in sequence exceed the deadline, and a sender with slow puts waits for a committer that has failed.

**Why it is open.** The chain of requests was shortened [once](writes-fail-on-minio-that-is-short-of-cpu.md) and [again](../../minio-slow-writes.md). Fewer requests lost files.

**Test.** `sender_commits_in_time_without_its_committer_if_a_put_takes_a_second` in `vlake-catalog` is an expected failure.
