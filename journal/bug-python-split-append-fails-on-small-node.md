# Python could not append a large input to a node of 128 MiB

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** An append of 60 MB got 413, and committed nothing.

**Cause.** The parts had up to 16 MiB, and that node takes bodies of 13 MB.

**Fix.** While the node refuses a part as too large in the validation, the client halves the size of the parts, down to 1 MiB. Nothing is committed by then.
It also does so while the first part gets 409, because the key may be that of smaller parts. An independent tester of the fix (a model) had found that a larger node could not resume a small node's write.

**Cost.** An input above 1 MiB that is too large for another reason, or whose key was used for other rows, is validated up to five times before its error.

**Open.** A small node cannot repeat a write whose parts a larger node has taken, also if one connection has both nodes. It answers 409 or 413, and adds no row twice. That case of the second test is expected to fail.

**Test.** `test_small_node_gets_smaller_parts_and_a_repeat_adds_no_row` and `test_write_is_repeated_on_a_node_of_another_size` in `python/tests/test_resumption.py`.
