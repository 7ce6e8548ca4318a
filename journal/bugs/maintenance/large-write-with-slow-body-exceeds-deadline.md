# A large write with a slow body takes over 3 s on a slow store (open)

**Found by** an independent tester (a model).

**Symptom.** The body arrives slowly, a read of the store takes about a second, and the write takes over 3 s.

**Cause.** It reads the head twice to notice a drop, each time with a deadline of its own.

**Why it is open.** A write of up to 256 KiB [now skips one read](status-and-writes-read-outside-the-deadline.md). No fix was tried for larger ones.

**Test.** `large_write_with_a_slow_body_ends_within_one_deadline` in `vlake-node` is an expected failure.
