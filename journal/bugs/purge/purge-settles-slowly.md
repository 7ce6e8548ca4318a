# A purge took over 120 s to settle (did not repeat)

**Found by** the simulator, with seed 83000307 at 973cf5d. The two rebuilds before the purge's end took that long on S3 latency.

**Result.** At 97a11bf, every purge of the seeds 83000000 to 83001999 ended within the 120 s, and those runs erased 68,102 rows. So did every purge of 4,000 seeds
with `--small-scan-budget` and 600 with `--mixed-sizes`, at that commit or shortly after it. The run at 973cf5d was not replayed, so its cause is unknown.

**Test.** Each random run of the simulator that replaces files ends with a purge, which has that limit.
