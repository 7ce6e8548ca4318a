# Appends beside searches take a node of 128 MiB over its limit (open)

**Found by** an independent tester of purges and backups (a model). 081f52b and f488cb4 have it too.

**Symptom.** On a node with all roles, two clients each appended 8,000 rows of 64 dimensions a second, and two searched. After 25 s, `VmHWM` was 143 to 156 MiB.
Appends alone gave 127 and 139 MiB. With a limit of 192 MiB, the peak was 154 MiB.

A later tester (a model) found the same at 256 MiB, with 2 million rows of 64 dimensions, 20 searches a second and no disk cache: 1f584e95 peaked at 280 and 284 MiB, and c75ed3f at 242 MiB. That peak is [fixed](small-node-overload.md).

**Cause.** The budgets leave a sixth of the limit and 32 MiB for code, connections and the allocator, and the code has outgrown its part. At 128 MiB, 49 MiB of the resident set were file-backed pages, against 37 MiB with 081f52b.
At 256 MiB, the largest sample of anonymous memory was 202 MiB with both programs, but 69 MiB were file-backed with 1f584e95, and 38 MiB with c75ed3f. That was a build without LTO and at `opt-level` 1, whose code is smaller than a release's.
The release build of 1f584e95 has 96 MB of code. How much of it is mapped also depends on the file: a new node had 48 MiB of it resident, and 37 MiB from a stripped copy.

**Why it is open.** The kernel can reclaim those pages, so a cgroup at the limit need not kill the node. That was not tested. Unmapping them with `madvise` would lower `VmHWM` and free nothing, so it was not built.
An allowance of 32 MiB more would shrink the budgets of a node of 256 MiB by about a fifth. The fix is a smaller program.

**Test.** `test_appends_beside_searches_stay_within_the_lowest_memory_limit` in `python/tests/test_memory_limit.py` is an expected failure. Four runs of a development build peaked at 165 to 175 MiB.
