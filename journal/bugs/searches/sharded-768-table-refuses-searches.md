# A sharded table of 768 dimensions refuses a fifth of its searches (open)

**Found by** an independent tester (a model), with `benchmarks/sharded_live.py` on 10M x 768 and 32 cores, at 6ef9239c.

**Symptom.** Of 2,000 searches a second, 21% got no answer throughout the first minute, and 79 got 503 without any fault. At 500 a second, 13% got none. A minute of live traffic changed nothing.

**Cause.** Practically all cross-modal searches took the conservative path, whose cost is linear in the table. The noise of live queries moved their Mahalanobis score from 0 to 4.5, against a limit of 2.3, and no rule could learn that.

**A part is fixed.** [A margin around each class](../../class-margin.md) admits such queries, and the table learns them. At 2,000 searches a second, at least 99.98% of the offered ones are then calibrated.

**Still open.** For the first 37 s, nearly all cross-modal searches are refused, even after `calibrate`. On a new table at 1,000 a second, 17.5% of all searches got no answer throughout 40 s, because the learner first
measured the stored-like class again. [The entry on first classes](../../first-classes.md) lists the next attempts.

At 4a95eb4a and with another seed, 45 to 51% of 2,000 searches a second were refused in the first minute after `calibrate`, which is worse than before the margin. [The time budget](../../time-budget-768.md) has those runs.

**Test.** `search_path_margin.rs` covers the fixed part. Only the benchmark shows the open one. Run it with `--rows 10000000 --dimension 768 --seed 61211 --calibration-queries 4000 --rate 2000 --warmup-seconds 60 --seconds 60 --max-p99-ms 100 --steps peak`.
