# A rebuild on a slow store spent much of its time between listings

**Found by** the simulator. After unrelated changes had shifted its timing, one seed of `builder_with_ten_times_the_latency_publishes_under_constant_ingest_and_gc` published no generation within 120 s.

**Cause.** A node that waits for the tasks of others paused for twice the duration of its last listing. That protects a store from large listings, but it also delayed each of about 17 small steps.

**Fix.** In a step of under 128 tasks, the pause is a quarter of that duration.

**Result.** The rebuilds of the first seeds took 107 s, 103 s and, in the fourth, over 120 s. Those of all eight now take 72 to 108 s. Other commits lie between the two runs. The test is unchanged.
