# Python could not append a large input to a node of 128 MiB

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** An append of 60 MB got 413, and committed nothing.

**Cause.** The parts had up to 16 MiB, and that node takes bodies of 13 MB.

**Fix.** While the node refuses a part as too large in the validation, the client halves the size of the parts, down to 1 MiB. Nothing is committed by then.
A repeat with the same key gets the same parts from nodes of the same size. With other parts it gets 409, and adds no row twice.

**Cost.** An input above 1 MiB that is too large for another reason is validated up to five times before its error.

**Test.** `test_small_node_gets_smaller_parts_and_a_repeat_adds_no_row` in `python/tests/test_resumption.py`.
