# Keeping an answer across commits

**Problem.** A search runs on the cached head while its freshness probe is in flight, which takes 10 to 60 ms on S3. Each delete or delta in that time made all searches
in flight start again, in one burst. In a prototype's traces on six one-core nodes, 7% of all searches were repeated, and they were 59 to 86% of the slowest 1%.

## Options

| Option | Verdict |
| --- | --- |
| Repeat after every delete, delta or fold | The earlier design. Every answer is repeatable on its snapshot |
| Answer for the searched snapshot | Stale: the delete may have returned before the search was sent |
| Check the answer against the newer snapshot, and repeat only if that fails (chosen) | The answer is valid for the newer snapshot, but a repeat may find other approximate results. So it reports `stats.searched_snapshot` |
| Keep spare results, to replace a hidden one without a repeat | Not built. The effort is calibrated for `k` results, so the next ones have a lower recall, and a search among deleted rows needs more effort |

## Why the checked answer is valid

Let the search run on S, and the probe find H. The answer is the top k of the live rows of S and the live rows of the files that H has added. If H hides none of those k,
they are also the top k of H, within the recall of the search: a hidden row behind them changes nothing. That needs four conditions, in `search/snapshot_change.rs`.

| Condition | Otherwise |
| --- | --- |
| No tombstone or removal after S has retired | H no longer knows that the row is deleted |
| H covers no file that S lacks | The scan of H's uncovered files misses its rows |
| No pending write of S is visible in H | Its files have ids below those that the scan begins with |
| The same model, effort, classes and attributes | The answer would name the wrong generation. And `calibrate` promises that later searches take the calibrated path |

The prototype lacked the third condition, and the last in part. Its runs had no pending write, so its 218,655 checked answers could not show that.

Only the final results are checked, after the merge with the new files and after any rescoring. The rescoring of near ties scans the uncovered files again, and
must take those of S: a delta may have covered some of them in H. While the probe is still in flight, the search also checks its candidates against each new
cached head, so that a necessary repeat overlaps the probe.

An answer across appends and merges alone equals a new search, as before. It has no `searched_snapshot`, and must be repeatable.

## Results

12M x 64 on four one-core nodes in two zones, with S3 latency, at 700 searches a second, in runs of 16 s. One binary ran with and without the change, on a busy machine whose speed
changed by 40% after the third run.

| | Repeated, in order of the runs | Kept |
| --- | --- | --- |
| Searches that ran twice | 9.4; 7.9; 7.2; 7.0% | 0.04; 0.02; 0.03% |
| Answers with `searched_snapshot` | 0 | 8.5; 8.5; 7.6% |
| p99 while a search took 2.8 to 3.2 ms of CPU | 84; 64; 81 ms | Not run |
| p99 while it took 3.9 to 4.3 ms, alternating | 106 ms | 73; 87; 89 ms |

The counts are reliable, and the latencies only suggest a gain. The following are a prototype's, with variants that alternated every 3 s in one run, on six one-core nodes with S3 latency:

| p99, ms | Repeated | Kept |
| --- | --- | --- |
| 20M x 64, 1,300/s, two runs | 72; 60 | 47; 48 |
| The same, 1,900/s | 113; 92 | 68; 63 |
| 2.5M x 768, 900/s, through a kill and a rebuild | 76 | 60 |
| 50M x 64, 700/s, saturated | 329 | 244 |

## Tests

`kept_answer_races` in the simulator forces each kind of commit between the cached head and the probe, with and without an effect on the results. The random runs and the history
check compare kept answers with their models like any other. They exempt them only from the comparison with a repeat, and report a `searched_snapshot` on a pinned, exact or batched search.

**Wrong guess:** that a node without polling and without peers keeps its cached head. Its background tasks refresh it, so the scripted races pause the node during the commits.

## The commits that restart a search

| The later commits | The search |
| --- | --- |
| Appends and merges | Scans the new files. The answer equals that of a new search. |
| Deletes, upserts, removed files, deltas and folds | Scans the new files, and checks that no result is hidden. The response has `stats.searched_snapshot`. |
| One of those hides a result; a new generation, calibration or attribute; a tombstone that was added and retired; new rows that the index already covers; a pending write that becomes visible | Starts again on the new head. |
