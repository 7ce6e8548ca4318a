# A calibration took minutes after an owner had missed the hint

**Found by** an independent tester of request histories (a model). After restarts and partitions of query nodes, the calibration of 14,000 rows took 273 s
in place of 5 s, and pending writes waited for it.

**Cause.** The hint of a pending generation was sent once. An owner without it refused each round, so each search of the calibration read those shards from the store.

**Fix.** The index node repeats the hint every 3 s while the calibration runs. A node that has the generation keeps its view, so that its tombstones
still match the ground truth.

**Cost.** One message to each query node every 3 s of a calibration. A repeat waits for the slowest load of the one before.

**Test.** `owners_that_missed_the_hint_load_the_generation_during_its_calibration`, in which it takes 12.5 s with the load, and took 32.5 s.
