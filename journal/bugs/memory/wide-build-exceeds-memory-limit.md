# Builds of 4,096 dimensions exceed the memory limit of a small index node (open)

**Found by** an independent tester (a model).

**Symptom.** An index node of 320 MiB peaked at 395 to 401 MiB while it built three tables of 12,000 x 4,096. With as many components in 768 dimensions, it peaked at 246 MiB. Nodes of 400 to 640 MiB stayed within their limits.
The same tables took a node of 128 MiB to 205 MiB, and one of 192 MiB to 252 MiB.

**Cause,** not traced. `Plan::new` allows for three copies of the training sample. `train_transform` and `Transform::train` also hold up to 8,192 sampled rows and their points, the test queries, and 512 principal axes.

**Direction of the fix.** Add those to the estimate of the training, and draw a smaller sample where they do not fit. No fix was tried.

**Test.** `test_build_of_4096_dimensions_stays_within_the_memory_limit` in `python/tests/test_unbudgeted_memory.py` is an expected failure.
