# A keyed write is refused when Python repeats it on a smaller node (open)

**Found by** an independent tester (a model).

**Symptom.** One node took the write as a single request. Its repeat on a smaller node gets 409, and adds no row twice.

**Cause.** The smaller node needs [several requests](python-split-append-fails-on-small-node.md), whose content differs from what the key recorded.

**Why it is open.** Trying smaller parts after the 409 [accepted a reused key](python-accepts-key-of-first-part.md). The key's digest would have to be independent of the division into requests. That was not tried.

**Test.** `test_write_is_repeated_on_a_node_of_another_size` in `python/tests/test_resumption.py` is an expected failure for that order.
