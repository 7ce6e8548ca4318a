# Builds of 4,096 dimensions exceed the memory limit of the smallest index node (open)

**Found by** an independent tester (a model).

**Symptom.** An index node of 320 MiB peaked at 395 to 401 MiB while it built three tables of 12,000 x 4,096. With as many components in 768 dimensions, it peaked at 246 MiB. Nodes of 400 to 640 MiB stayed within their limits.
The same tables took a node of 128 MiB to 205 MiB, and one of 192 MiB to 252 MiB.

**Causes,** from the peak of each step.

- At 128 MiB, the step `branch` held eight whole sections of the sample twice each, although it kept only every third row. It peaked at 125 MiB of anonymous memory.
- At 320 MiB, the step `root` had enough rows to fit a projection. Its covariance matrix and axes take 80 MiB, which the plan did not count.
- Each running build holds about 12 MiB between its tasks, most of it its 512 test queries.

**Fix.** The reads of a section fit in a quarter of their task's memory, and `branch` now peaks at 62 MiB. The task of the root counts the projection, and a node whose largest task cannot hold it trains on too few rows to fit one.
One table on a node of 128 MiB peaks at 114 MiB in place of 183, also because [threads return their free pages](small-node-overload.md). Those two builds mapped 51 and 60 MiB of their programs.

**Cost.** Such a node's generation has no projection, so its scan codes are longer and its searches slower.

**Open.** Three concurrent builds take a node of 128 MiB to 155 MiB, of which 61 MiB are pages of the program. Counting the test queries as held memory was not tried: the program, the node's 20 MiB and three builds leave about 10 MiB for a task.
The node would have to run one build at a time.

**Test.** `test_build_of_4096_dimensions_stays_within_the_memory_limit` in `python/tests/test_unbudgeted_memory.py` passes at 320 MiB, and is an expected failure at 128 MiB.
