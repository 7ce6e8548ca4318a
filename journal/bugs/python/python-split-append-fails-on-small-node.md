# Python could not append a large input to a node of 128 MiB

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** An append of 60 MB got 413, and committed nothing.

**Cause.** The parts had up to 16 MiB, and that node takes bodies of 13 MB.

**Fix.** While the node refuses a part as too large in the validation, the client halves the size of the parts, down to 1 MiB. Nothing is committed by then.

**Cost.** An input above 1 MiB that is too large for another reason is validated up to five times before its error.

**Open.** An independent tester of the fix (a model) found that a node of another size cannot repeat such a write, also if one connection has both nodes. It answers 409 or 413, and adds no row twice.

**Failed attempt.** The client also tried smaller parts after a 409 for the first one. Then [a reused key was accepted](python-accepts-key-of-first-part.md) for inputs from 1 MiB on, so that is undone.

**Tests.** `test_small_node_gets_smaller_parts_and_a_repeat_adds_no_row` in `python/tests/test_resumption.py`. `test_write_is_repeated_on_a_node_of_another_size` is expected to fail.

**Later.** With [loads in the log](../../loads.md), a node of another size resumes a write in parts. Only a write that a larger node took as one request is still refused.
