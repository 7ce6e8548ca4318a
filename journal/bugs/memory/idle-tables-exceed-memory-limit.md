# Thousands of idle tables exceed the memory limit (open)

**Found by** an independent tester (a model).

**Symptom.** 7,000 tables of 50 rows took a node of 512 MiB to 578 MiB, and to 865 MiB at its next start, before any request. 3,000 empty tables took a node of 128 MiB from 50 to 197 MiB.

**Cause,** from reading the code. Every node opens all tables at once (`follow_tables`, `open_all_tables`, `update_tables`), and keeps 50 to 75 KB for each, in no budget. An idle table is never closed.

**Direction of the fix.** Close idle tables, and bound the concurrent opens. No fix was tried.

**Test.** `test_idle_tables_stay_within_the_memory_limit` in `python/tests/test_unbudgeted_memory.py` is an expected failure. It does not cover the start.
