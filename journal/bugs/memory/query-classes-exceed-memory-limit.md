# Learning classes of many dimensions exceeds the memory limit (fixed)

- **Found by** an independent tester of the search paths (a model).
- **Symptom.** A node of 512 MiB had a table of 4,000 x 4,096. `calibrate` got 2,400 queries each for a `k` of 10 and 30, with and without a filter, and for a `k` of 100. The peak resident memory rose
  from 319 to 588 MiB, in one run. With 3,072 dimensions and three classes it was 416 MiB.
- **Likely cause.** A class has a matrix of the dimension squared. Its fit, the copies of all classes during a commit and the loaded classes reserve no memory.
- **Fix.** The whitening matrix is block-diagonal beyond 1,024 dimensions, and its triangle is stored in bands: 2.4 MB at 4,096 dimensions, not 17 MB. Copies of the classes share it, and a query's observation shares its vector.
  A table's classes and samples get a sixteenth of the engine's memory, and all learners a sixth. A commit reserves its buffers.
- **Result.** Five kinds of search on the same table raised the peak from 206 to 314 MiB, in one run. That node has room for the samples of one class only, so the other kinds stay conservative.
- **Test.** `whitening_of_many_dimensions_has_a_linear_size_and_finds_outliers_in_each_block` in `vlake-index`.
