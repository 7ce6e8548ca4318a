# A sharded table of 768 dimensions refuses a fifth of its searches (open)

**Found by** an independent tester (a model), with `benchmarks/sharded_live.py` on 10M x 768 and 32 cores, at 6ef9239c.

**Symptom.** Of 2,000 searches a second, 21% got no answer throughout the first minute, and 79 got 503 without any fault. At 500 a second, 13% got none. A minute of live traffic changed nothing.

**Cause,** partly inferred. The unanswered searches seem to be those on the conservative path, whose cost is linear in the table. On 2M x 768, over half of the cross-modal searches took that path just after `calibrate`, and deleted results were not the reason.
An untested guess is that the class's Mahalanobis test rejects the noise that the benchmark adds to live queries.

**Direction of the fix.** Find why the class rejects those queries, and learn a refused class from live traffic within seconds. The learner has changed since, and the benchmark has not run again.

**Test.** None: only the benchmark shows it. Run it with `--rows 10000000 --dimension 768 --seed 61211 --calibration-queries 4000 --rate 2000 --warmup-seconds 60 --seconds 60 --max-p99-ms 100 --steps peak`.
