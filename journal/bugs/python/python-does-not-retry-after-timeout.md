# Python never repeated a call after a timeout of its only node

**Found by** an independent tester of the clients (a model).

**Symptom.** A node paused for 63 s, and an append raised "no node answered within 30.0 s" after its first attempt.

**Cause.** `retry_timeout` (30 s) began before the first attempt, which took `timeout` (60 s).

**Fix.** It begins when all nodes have failed once, as the manual says. The Rust client always makes a last attempt after its deadline.

**Cost.** With the defaults, a call to a single node that never answers fails after 120 s, and not after 60 s.

**Test.** `test_call_is_repeated_after_a_timeout_that_exceeds_retry_timeout` in `python/tests/test_resumption.py`.
