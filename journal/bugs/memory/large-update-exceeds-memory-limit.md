# One update of many small values exceeds the memory limit (open)

**Found by** an independent tester (a model).

**Symptom.** An update of 100,000 rows with 64 small columns, in a body of 64 MB, gets 200 and takes a node of 512 MiB from 192 to 648 MiB. Each value takes about 70 bytes, even if no row has the id.

**Cause,** from reading the code. `CallKind::estimate_memory_bytes` estimates an update as a delete of ids. Its raw rows, the copy that `Node::update_rows` hashes, and the values and names of `UpdatesById::parse` are in no budget.
The bound on the values of one row does not apply, because each row is small.

**Direction of the fix.** Hash the body as it is, intern the lists of names, and reserve memory for each value or answer 413. No fix was tried.

**Test.** `test_update_of_many_values_stays_within_the_memory_limit` in `python/tests/test_unbudgeted_memory.py` is an expected failure.
