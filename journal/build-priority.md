# Rebuilding on cores that also serve searches

## Problem

Rebuild threads had a niceness of 10. That gives searches their share of the CPU, but not their
latency: Linux sees no free core for a thread that wakes, and may queue it behind another search.

## Options

2M x 64, live, 12,000 searches a second for 10 to 12 s, rebuilds back to back. A query process and an
index process share 6 cores. The runs alternated.

| Rebuild threads | p50, ms | p99, ms |
| --- | --- | --- |
| No rebuild | 1.3 | 3.4 |
| Niceness 10 | 2.3 to 2.5 | 12, 31, 35, 55 |
| Niceness 19 | 2.3 | 10, 13, 15 |
| `SCHED_IDLE` (chosen) | 1.5 to 1.6 | 6.7, 7.5, 8.1, 63 |

Several runs, under each policy, stalled for 120 to 170 ms and refused searches. In the one run whose
timeline was kept, that was in the first second, and the p99 of the other seconds was 4.4 to 7.9 ms.
The 63 ms above is from a run with such a stall.

## Starvation

`SCHED_IDLE` gets 0.3% of a busy core, and a thread cannot leave it without privileges. A table that
saturates its nodes with exact scans would then never get its first generation. So there is a third
pool. If its threads complete fewer than 4 jobs while one waits for 250 ms, queued jobs move to the
background pool, and new ones go there for 5 s. A job that has started cannot move, so training,
whose jobs take up to seconds, always runs in the background pool. So do loading and calibration,
which a publication waits for.

On an overloaded machine, searches once got 503 for up to 50 s, as if they had waited for a starved idle thread. That was not reproduced. One node shared one core with five busy loops
for 50 s, during appends and rebuilds. All 1,277 searches succeeded, and the slowest took 0.31 s.

Reads and writes of the store still run at normal priority.
