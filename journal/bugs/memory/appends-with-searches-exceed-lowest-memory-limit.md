# Appends beside searches take a node of 128 MiB over its limit (open)

**Found by** an independent tester of purges and backups (a model). 081f52b and f488cb4 have it too.

**Symptom.** On a node with all roles, two clients each appended 8,000 rows of 64 dimensions a second, and two searched. After 25 s, `VmHWM` was 143 to 156 MiB.
Appends alone gave 127 and 139 MiB. With a limit of 192 MiB, the peak was 154 MiB.

**Cause.** Not established. 49 MiB of the resident set were file-backed pages, presumably of the binary, against 37 MiB with 081f52b.

**Why it is open.** No fix was tried, for lack of time.

**Test.** `test_appends_beside_searches_stay_within_the_lowest_memory_limit` in `python/tests/test_memory_limit.py` is an expected failure. Four runs of a development build peaked at 165 to 175 MiB.
