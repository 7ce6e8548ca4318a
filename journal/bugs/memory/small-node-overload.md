# Searches beside a load overload a node of 256 MiB (open)

**Found by** an independent tester (a model).

**Symptom.** A node of 256 MiB with all roles and no `--cache-dir` gets 2M x 64 rows in appends of 4 MiB, and 20 searches a second. The check that each search ends within 3 s, and that the resident set stays within the limit, passed at c75ed3f and fails at 6ef9239c.

**Cause.** Not traced. The index exceeds the query engine's budget, so searches read the store while the rebuild and the appends use their own budgets in full.

**Direction of the fix.** Measure the peak of each budget, and the memory outside them, on both commits. No fix was tried.

**Test.** It has no strict expected failure, because both the peak and the latencies depend on the machine's load. `test_appends_beside_searches_stay_within_the_lowest_memory_limit` in `python/tests/test_memory_limit.py` has a like workload, and is an expected failure that may pass.
