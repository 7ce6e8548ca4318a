# A replacement beside a large update takes over 3 s (open)

An independent tester (a model) found it in [the final check](../../final-check.md#five-simulator-seeds-that-fail). With the latency of S3, a replacement of files on a healthy node succeeded after 3.08 s and 3.02 s, in
the simulator's seeds 911000051 and 916000263 with `--row-changes`. Its commit was routed four times and twice, while updates committed in between. Nothing was lost.

**Causes.** The replacement took the lock only after two conflicts, and first waited for the locks of others. It also waited until each pending update of its files was visible, which takes up to 2.6 s for a small one.

**Fixed in part.** It [locks its files](../../row-locks.md) at the first conflict, and waits for no lock. It releases a pending update of up to 2^20 vector components, whose rows searches then scan until their delta is published.

| Seeds with `--row-changes` | Replacements over 3 s |
| --- | --- |
| 400 from 911000000, with the lock alone | None without a pending update |
| 200 with `--small-scan-budget`, without the release and the checks of earlier writes | 3 of 287 |
| 500 with `--small-scan-budget`, with both | 1 of 542, which was not traced |

**Still open.** A larger or deferred update must be visible before its source file can be replaced, and a release of it would abandon a build or flood the exact scan. A replacement also repeats its commit after the first row change of its files, and after each fold that retires a delete. The figures above are from before its lock went to the front of the queue.
The simulator still allows a replacement 6 s beside a pending update.

**Tests.** `compaction_does_not_wait_for_the_delta_of_a_small_update`, and the expected failures `compaction_does_not_wait_for_the_rebuild_of_a_large_update` and `compaction_commits_while_updates_and_folds_keep_committing`. The second commits an update, a delete and a fold during each attempt, and allows three restarts. `replacement_beside_updates_commits_within_the_deadline` runs the first
seed, and now passes. Any change of the schedule can hide the case in that seed, so that alone does not show a fix.
