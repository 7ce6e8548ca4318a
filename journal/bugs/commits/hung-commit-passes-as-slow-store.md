# A hung commit or load passes as a slow store (open)

**Found by** the developers (models), as the remainder of [a fix](../backup/distant-backup-hides-a-hung-store.md).

**Symptom.** While the store answers other requests slowly, a read gets 429 in place of 503, and a write gets its 503 up to 12 s late for each step.

**Cause.** `SlowStorePolicy` sees only the silence of requests in the call's own task. A shared commit or load runs in another.

**Why it is open.** The fix covered a call's own requests. Passing the silence of a shared task on to its waiters was not tried.

**Test.** `write_whose_commit_hangs_fails_at_its_deadline_on_a_slow_store` in `vlake-node` is an expected failure.
