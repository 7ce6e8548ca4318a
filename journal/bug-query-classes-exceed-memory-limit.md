# Learning classes of many dimensions exceeds the memory limit (open)

- **Found by** an independent tester of the search paths (a model).
- **Symptom.** A node of 512 MiB had a table of 4,000 x 4,096. `calibrate` got 2,400 queries each for a `k` of 10 and 30, with and without a filter, and for a `k` of 100. The peak resident memory rose
  from 319 to 588 MiB, in one run. With 3,072 dimensions and three classes it was 416 MiB.
- **Likely cause.** A class has a matrix of the dimension squared. Its fit, the copies of all classes during a commit and the loaded classes reserve no memory.
- **No fix was tried.**
- **Test.** None. The run takes over three minutes.
