# Fixed: deletes during the load of a generation lowered its measured recall

Found by an independent tester (a model).

## Symptom

In one run of the history check on three overloaded cores, a build did not log "loading and calibration ended" for 95 s,
until the run was killed. Earlier builds of that table had taken 5 to 13 s for that step.

## Cause

The calibrating node drops from its ground truth the rows that are deleted in its head. The owners of the pending
generation searched with the tombstones of the first hint, which is older by the whole duration of the load. So they returned
rows that had been deleted meanwhile, and each of those counted as a miss.

No effort removes such a miss. The calibration therefore raised its effort up to the maximum, with a full trial for each step,
and then the build was abandoned for one with more precise codes. A slow load made this more likely, and a slow node made each trial long.

Nine concurrent runs on 16 cores, with temporary logging, showed:

| Observation | Value |
| --- | --- |
| Recall of one calibration at the efforts 1.0, 1.11, 1.37, 1.87, 2.84, 4.78 and 8.95 | 0.9625 five times, then 0.961 and 0.956 |
| The duration of those seven trials | 46 s, after a load of 11 s |
| One trial of the largest table | up to 22 s, for less than 0.4 s of CPU time |
| The load of a generation | up to 30 s |
| Builds that missed the recall target | 7, with recalls from 0.43 to 0.95 |

The stalled run had no such logging, so it is an inference that it had this cause. Its durations fit, and no other wait
reached 60 s in these runs.

## Fix

An owner executes a round of a pending generation with the tombstones of the snapshot that the request names
(`TableState::load_measured_index`), as it does for every other round. It retains that view, because the snapshot can expire
during the measurement. An owner that cannot read the snapshot fails the call, and a replica or the coordinator executes it.
The test `rows_deleted_after_the_hint_do_not_lower_the_measured_recall` deletes a fifth of the rows after the hint. Without the fix it
measures a recall of 0.87.

Calibrating on the snapshot of the hint was rejected: each node receives the hint at another snapshot, and the sampled live
queries have neighbors from later ones.

## Wrong guesses

- The pause of background jobs during a backlog: on the nodes that were examined, it took under 50 ms in each 5 s.
- The store limiter: the background limit of the examined node was 257 MB.
- A lost wake-up in the planner, the dispatch loop or the read budget: none was found in the code, and the logged loads and trials kept advancing.

## Still open

Two of the nine runs, which shared three cores with one or two other runs, failed because a restarted node was not ready
after 60 s. Readiness waits for a plan in which no owned shard of any table lacks anything, and that includes pending folds and
generations. In both runs the planner was loading changing shards throughout that minute.

With the fix, two of four runs of the history check passed, and none of the four missed the recall target. The other two ran on three and four
cores of a busy machine. In them, 6 and 8 searches on a healthy node got 503 at their deadline: in one run while another node took 47 s
to recover from a restart, and in the other just after a node was cut from its peers. The cause is not known. A run on Ceph had the same violation before the fix.
