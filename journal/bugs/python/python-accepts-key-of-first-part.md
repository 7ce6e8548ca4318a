# Python accepts a reused key whose write equals the first part

**Found by** an independent tester of searches (a model), in a change that made it more frequent and is undone.

**Symptom.** After `append(A, key)`, a call with the same key for `A` and further rows, over 16 MiB in all, commits those further rows in place of getting 409. No row is added twice.

**Cause.** The first part of a divided write has the key itself. If that part equals `A`, the node cannot tell the call from the resumption of a stopped write.

**Fix.** None was tried. Another key for the first part would let both the whole and its parts commit.

**Test.** `test_key_of_a_write_is_refused_for_twice_its_rows[4000]` in `python/tests/test_resumption.py` is expected to fail.

**Fixed later** by [loads in the log](../../loads.md), which bind the key to the digest of the whole input. The test passes.
