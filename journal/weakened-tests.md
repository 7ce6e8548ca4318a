# Tests that were loosened, could not fail, or failed now and then

An independent review (a model) read the history from 0.1.0 to format 2, and listed these tests. Each item was then confirmed on the code.
*Expected failure* means that the strict form runs in CI and fails, because only speed work could make it pass.

## Loosened since 0.1.0

| Item | Test or rule | State |
| --- | --- | --- |
| A1 | Uncovered rows under many appending clients | Restored to one scan budget. Only rows that were released may exceed it, by at most the second budget that the test allowed before. |
| A2 | Probes beside commits on a store with key locks | [Expected failure](bugs/s3-servers/searches-pause-during-commits-on-minio.md). The model still tests a put's lock only after its upload; `minio_key_stays_usable_when_its_writer_is_cut_off` shows that on MinIO. |
| A3 | The simulator accepted any 429 for the index | Restored. It is a violation within the reserved rate, and unless the node's head has a build or rows that await a delta, or an earlier write of that node has committed meanwhile. |
| A4 | No time limit for the plain repeat of a deferred write | Restored. Only an attempt that may have committed exempts a repeat, a healthy node may not fail it, and a scripted run bounds it by one rebuild. |
| A5 | An append of 2 rows in place of 3 beside a held bulk write | A case with 3 rows was added. |
| A6 | The scale of the composed recall tests | No weakening. |
| A7 | Recall in the delete loop | Restored to 985 of 1,000. |
| B1, B2 | Replaced seeds of the recall tests | The old seeds run too. |
| B3 | The monitor's repair of filtered searches | Restored. |
| B4 | Recovery of the limiter on a slow store | Restored to 60 s. |
| B5 | The same when the latency grows tenfold | It runs for both classes. For background work, 30 s is an [expected failure](bugs/s3-servers/background-work-recovers-slowly-on-slower-store.md). |
| B6 | The rebuild on ten times the latency | Restored, with the attribute and 8 seeds. It takes 62 to 79 s of the 120 s allowed. |
| B7 | Reads of delta entries | [Expected failure](bugs/searches/entry-reads-grow-with-delta-count.md). |
| B8 | The number of deltas | The test's table has the real limits. The old one is an [expected failure](bugs/maintenance/large-deltas-are-not-merged.md). |
| B9 | A direct commit that loses and is forwarded | Restored. |
| B10 | Removal races without restarts of builds | They run with and without. `files_that_arrive_before_the_finish_step_go_into_the_base_runs` keeps its setting, because a restart leaves no such files. |
| B11 | `array_contains(tags, NULL)` | Its refusal is tested. |
| B12 | The rows in deltas of the lifetime benchmark | The old count of 300 is wrong once a fold runs. The test bounds the rows of all runs by the live and the written rows. |
| B13 | The overload benchmark appends only to the loaded table | It measures a new table too. The stop of ingest that it avoided [is fixed](bugs/commits/appends-refused-while-table-grows.md), and has its own test. |
| B14 | A late search on idle links | A read of 2 s must succeed. |

## Changed since 081f52b

A further review (a model that wrote none of these changes) read every change that removed a line from a test, a checker or a CI script between `081f52b` and `d565877`,
and every line that was added inside an existing test. It also read the history of `python/tests/test_format_fixture.py`, and the tests of `9ed7c1e`, `a29fdbe`, `eb59921`, `c765dca`,
`fc2fd4d`, `8160200` and `bb417f8`. It did not follow the history of the other tests that were added after `081f52b`. Tests that this table omits are at least as strict as before.

| Test | Change | State |
| --- | --- | --- |
| `table_recovers_from_a_lost_file` | An export with a deleted id had to be accepted, and now gets 400. | The old form is an [expected failure](bugs/replacing-files/export-of-lost-file-is-refused.md). |
| `sender_finds_the_commit_of_a_committer_that_died_after_its_put` | The partition began before the request, and now begins at the put. | The old fault runs again in `sender_commits_once_if_all_messages_of_the_committer_are_lost`. |
| The foreign objects in `test_format_fixture.py` | Any failure of the command counted as a detection. | They require the exit code 4. |
| The rows that a search of a small table scans | The limit rose from 5,000 to 6,500. | The old limit is an [expected failure](bugs/recall/mean-query-on-topic-vectors-loses-recall.md). |
| Probes beside commits of a writer that is cut off | The time limits rose, and lock conflicts are allowed. | The old limits are an expected failure (A2). The comparison of listings with reads is gone with the probes that it counted. |
| `write_amplification_and_delta_count_are_bounded_at_any_size` | Seven limits look higher. | Each is lower than the old limit with its allowance for large deltas: 111 in place of 176 at 4 billion rows. |
| `cold_start_and_commits_read_no_chunk_and_warm_path_lookups_read_nothing` | It expects 3 listings and 1 read in place of none. | These are the [checks of the log](../docs/format/catalog.md#checks-of-the-log), and the counts are exact. |
| The purge beside searches | It allows one kind of 503. | The old test was wrong: see the last table. |
| `write_whose_table_is_dropped_before_its_response_succeeds_only_if_it_was_visible` | The drop waits until the entry is stored. | That is the order that its assertions assume. |
| `retry_acknowledged_from_an_unsynced_entry_survives_a_power_failure` | The node's requests fail from its put on, and not from the start. | A commit now reads before its put, so the old fault would not reach the put. |
| The first sync in parts | The test is gone with that mechanism. | A sync of 100,001 files must be one commit. No test syncs a table that 081f52b left at the version `incomplete`. |
| The choice among rows with one id | The unit test required a guess by order. | `row_matching.rs` tests the match by columns, and the refusal where that cannot tell. |
| A late answer of an Iceberg catalog; objects with different keys in Python | They expect `StaleMetadataError` for an old file, and JSON text. | The changelog has both changes. |
| The simulator | It accepts a 409, and sets no time limit after a bulk attempt. | The 409 needs its key in a dropped table. The second applies only to machines of different sizes, because any other attempt of that write is bulk itself. |
| `.ci/with-minio` | Four drives with parity in place of two without. | No test runs on two drives any more. |

It also read the removed lines of the tests from `d565877` to `3de18435`. Three expected failures were replaced: that of a deferred compaction during a purge by a deterministic test,
that of an unreadable copy in a backup by a test on MinIO, and that of a repeated part by one that counts bytes. A table that was staged before a source's first sync must now be refused
in `test_stale_response_does_not_undo_the_swap_of_a_table_staged_before_the_first_sync`, which had required its sync to succeed.

## Weaker than the promise

| Item | Rule | State |
| --- | --- | --- |
| C1 | Misses of a row's own vector in the history check | CI allows them in one answer of 200. There is still no check under `dot`, where a row need not be nearest to itself. |
| C2 | One such miss in 5,000 in the benchmarks | A miss that only the rounding allows now leads to a check of all rows, up to 20,000. The rate stays: the promise is a mean recall, so a limit of zero would fail correct runs. |
| C3 | Cold and exact searches could fail at any time | They may fail only after their deadline, or with 503 after the retention. The limit of 15 s is unchanged. |
| C4 | Any 429 for the writes of a burst | A run must accept at least one of them, and a refused one must be in no snapshot. A burst exceeds the capacity on purpose, so no single refusal is a violation. |
| C5 | Estimated distances within 0.03 | Restored to the bound of docs/api.md. |
| | The simulator accepted a 409 for a key after any earlier drop | The log of a dropped table must have that key. No key may commit twice. |

## Could not fail, or did not run

| Item | Check | State |
| --- | --- | --- |
| E1 | CI passed without MinIO | It fails. |
| E2 | The history check in CI accepted any number of 429s | They must be fewer than a quarter of the answers. It still has no latency limit, which would depend on the machine. |
| E3 | It could judge no recall | A class must have 100 queries. |
| E4 | The simulator's recall passed with no result | Each run ends with 31 searches that measure it. The searches before the index has settled are judged separately, so those do not dilute them. A scripted run is judged by itself, and so is each random run, and each of its phases, that has 100 results. |
| E5 | Leaks of `.files`, `.paths`, `.keys` and `.deletions` | Checked. There was none. |
| E6 | Machines of one size | 40 seeds and `--mixed-sizes` give them 1, 4 or 16 times the memory. The 40 seeds with the small scan budget all have equal machines again, and 13 of them also run with larger index machines. Scripted runs still request their own rebuilds. |
| E7 | No time limit for `flush` | In the simulator a healthy node may not fail it, and it takes under 3 s without pending rows. The history check has only its client's timeout. |
| E8 | `fuzz/` and AArch64 were not compiled | CI type-checks `fuzz/`. It has no standard library for AArch64, and the kernel tests still cover only the instruction sets of the machine. |
| E9 | The large recall tests and the upgrade check | Still run by hand: they need 18 GB, or the binary of a release. From 081f52b the upgrade check waited for a rebuild that is not due, and now requests it. It passes from both releases on 40,000 rows. |
| E10 | The benchmark compared no data file on S3 | It says so. |
| E11 | The test of MinIO's key lock waited 200 ms | It waits for the server's `100 Continue`. |

With these rules, 1,400 simulator seeds gave no wrong answer, loss or hang: 200 plain ones, 600 with `--small-scan-budget` and 600 with `--mixed-sizes`.
In one, a pending write took 3.4 s in place of 3 s. The only ingest node was down, so all nodes committed directly, and the write's release was stored
0.8 s after it was due. The cause was not confirmed. That write was within the budget only of its index node, which the simulator does not hold to the limit.

## Failed now and then

| Test | State |
| --- | --- |
| History checks: ports | A run reserves each node's port with a UDP socket, so concurrent runs take different ones. |
| History checks: real time | Unchanged. On cores that other programs overload fivefold, searches miss their deadline, and a killed node took 26 s to exit. Accepting a 503 would loosen the rule. The rarest of the 25 situations still occurred 25 times in that run. |
| End-to-end tests: real deadlines | At most one test runs for every four cores. Where other programs overload the cores, the two tests of the demo still fail, because it publishes no rebuild in time. |
| End-to-end tests: random training | Unchanged. A node's generator also makes its unique ids, so it has no seed option. |
| The peak memory of a replay, an expected failure | It cannot pass by chance: eight starts peaked at 243 to 255 MiB, and the limit is 128 MiB. |
| A pool that is added to MinIO, an expected failure | A retried put could be refused by chance, so it runs up to three times. |
| `cold_reads_grow_with_the_number_of_pieces` | Unchanged. Eight runs each made 25 and 1 reads for a cluster, where the limits are 20 and 2. |
| The purge beside searches | The test was wrong: a retention of 0 allows 503. It repeats a search only after the 503 that names `retention_seconds`, and searches must succeed before the purge is done. The objects that it expects are retained for an hour. |
| The example with a downloaded model | The download is tried three times before the example runs offline. If the hub fails each time, the test fails. |
| Searches beside a followed source | Each wait has a timeout, and each step waits until the searches have seen its version. |
| The Python client's freed ports | The test of a killed interpreter watches the node's process, and that of the failover keeps the ports bound. |
| Linters and MinIO | Pinned. |
| The simulator's fixed seeds | Any change draws new runs, but a commit that passes once always passes. |

## Changes with the new cells, dispatch and maintenance

An independent tester (a model) read the changed tests, and judged these to be weaker than before. The last section has the two that are restored.

| Test | What it no longer covers |
| --- | --- |
| `writer_that_pauses_while_its_table_is_dropped_and_created_again_commits_nothing` | A pause before the write's probe has read the log. Such a write commits to the new table, because the node cannot tell it from one that arrived later |
| `burst_in_an_outer_stratum_returns_it_to_the_conservative_path_within_500_searches` | A burst that raises the stratum's share from 20% to 42%, which is not noticed. The test's burst now raises it to 60% |
| `rebuild_keeps_few_reads_in_flight_while_the_store_is_congested` | The pass that trains the cells, which it turns off |
| `injected_delay_counts_as_slow_read_time_in_the_foreground` | It requires half of the delay |
| `drift_starts_a_rebuild_of_a_table_of_constant_size` | The weighting of distant rows, which it turns off, and which has tests of its own |

Another independent tester (a model) read the diffs of the later changes, and the removed assertions of all tests from `f314bfcf` to `58ea1561`.

| Test | Change | Verdict |
| --- | --- | --- |
| Simulations with row changes | A replacement of files had no time limit, because it may wait for pending updates. One seed took 4.65 s. | It was weaker, and is partly restored: the limit is 6 s, and a healthy node may not fail the call. The wait is a known issue. |
| Two tests of an entry on half of MinIO's drives | [Helping](commit-helping.md) lets competing writers share an entry, so three writers need not get three snapshots. | As strict. Each write's key must be in the snapshot of its receipt, and each new snapshot must be that of a receipt. |
| `monitor_repairs_a_bad_calibration`, `monitor_raises_the_effort_for_filtered_searches_with_low_recall` | With another index they began at a recall below 0.95 and 0.92, and the latter had wider filters. | They were weaker, and are restored to 0.9 and the earlier filters. They select the hardest quarter of 160 queries, so no particular index is needed. |
| `ordinary_searches_overtake_costly_ones_of_which_the_excess_is_refused` | Another query, because two searches for the first one were not treated as costly | As strict: the assertions are the same. |
| `node_that_takes_over_a_damaged_build_publishes_a_correct_index` | The first node's deletes fail, so that the scratch objects of all steps remain. | As strict. Another test covers a late attempt whose inputs are deleted. |
| `tombstones_retire_during_a_rebuild_although_a_registered_file_is_lost_or_rewritten` | It holds two puts in place of one, or the rebuild would end. | As strict |
| `copy_that_brings_its_activation_before_the_end_of_its_log_takes_no_commit` | A complete copy must refuse a commit until it is activated. | Stricter, and the changelog has the new behavior |
| `check_of_a_copied_store_is_shared_and_outlasts_its_callers` | Deleted | The listing that it tested is gone. |
| The corruption check | It restores only the files that differ, so that its table keeps its token. | As strict. The token is the last kind that it damages, so no other kind runs on a read-only table. |
| `background_work_soon_gets_a_high_limit_again_when_the_latency_grows_tenfold`, an expected failure | It passed with its one seed once fewer hedges had shifted its latencies, and now runs 8. | Stricter: all 8 must pass to end it. |
| `takeover_of_a_dead_nodes_shards_evicts_no_shard_that_is_served` | It no longer requires that the successor's resident bytes grow. | As strict: cut off from all peers, the successor must answer without a store read. |
| `replacement_commits_while_folds_keep_retiring_deletes_of_its_rows` | With one seed its race no longer occurred. It now pauses the replacement only at a read of its new file, and waits for a fold. | As strict: the assertions are the same, and the race is forced. |
| `each_snapshot_is_read_without_any_one_checkpoint_root` | It activates its copy of the store first. | As strict: the copy must have each snapshot of the original. |

## The last review

An independent tester (a model) read the changes of the index node's tests in the 200 commits before 1f584e95, those of the tests of routing, and three from the table above. It also made these repairs.

| Test | Verdict | Repair |
| --- | --- | --- |
| Simulations with row changes | Weaker: every replacement of such a run had 6 s | It has 3 s, unless its node's head has a pending update during the call. The fixed seeds and 250 new ones pass. |
| `rebuild_keeps_few_reads_in_flight_while_the_store_is_congested` | Weaker: no pass for the cells | It also runs with that pass, on 100 files. With 133 files, the reads in flight rose from 4 to 16 after 90 s, when the limiter had taken the delay for the idle latency, as designed. |
| `drift_starts_a_rebuild_of_a_table_of_constant_size` | Weaker: no weighting of distant rows | It also runs with the weighting. That gives 6 rebuilds, and allows one for each of the 8 files. |
| `node_that_takes_over_a_damaged_build_publishes_a_correct_index` | As strict, but a real node now deletes the inputs of finished steps | 12 more seeds run with those deletes. |
| `strided_sample_skips_rows_and_keeps_the_cluster_count` | As strict: it allows exactly the one new pass | |
| `rows_are_assigned_to_their_nearest_cluster_in_any_batch` | As strict: it has no cell map, as before, and one more case | |
| `replacement_commits_while_folds_keep_retiring_deletes_of_its_rows` | As strict: it forces the race, and keeps its assertions | |
| `each_snapshot_is_read_without_any_one_checkpoint_root` | As strict: the node that activates stops before the root is deleted, and the reader is cold | |

## Changes with format 5

An independent reader (a model) read each change from 6ef9239c to b817e32d that removes or alters a line of a test, a checker or a rule of the simulator. It ran none of them. No CI script has changed.
Changes of imports, signatures and visibility, and tests that only moved or gained cases, are not listed.

### Weaker

| Test | What it no longer covers | What would restore it |
| --- | --- | --- |
| The learned mode, for `unnormalized, cross-modal` under `cosine` and `seed 9450, foreign` under `dot` | Each had to reach 0.936 on the default path, at the latest after a burst of 500 searches. Both are now skipped there. Their expected failures pass with any recall below 0.95, and send no burst | Send the burst for those two labels, and require 0.936 after it |
| `update_undoes_no_concurrent_write` | A delete and an upsert during the update's first attempt. They now fall into the second one, with the same assertions | Also run the earlier schedule, without the count of conflicts |
| `replacement_beside_updates_commits_within_the_deadline` | It now requires the right result, but a replacement beside repeated updates and folds is still a known issue, and has no expected failure any more. The scripted one covers only a large pending update | A scripted expected failure, in which a fold commits during each attempt |
| `client_that_appends_each_searched_item_keeps_its_recall`, which 6ef9239c did not have | `rows_that_follow_a_waiting_query_are_no_evidence` replaced it, because it passed without the rule that it was written for. The new test has one append, and no client that searches and appends in a loop | Keep both tests |

### As strict or stricter

| Test | Verdict |
| --- | --- |
| The learned mode, for all other queries | Stricter: 0.95 from the first query, in place of 0.936 with a second try |
| `audits_notice_queries_whose_neighbors_the_calibrated_path_misses` | Stricter: it no longer asserts a low recall. An expected failure with the same table and queries requires the right one, and so shows that the audits have something to correct |
| `minio_neither_lists_nor_returns_a_fragment_on_one_drive`, `test_add_files_registers_all_rows_of_a_file_that_a_table_has_imported` | Stricter: each asserted its bug, and is now an expected failure that asserts the right result. The second one's check of a sync stays, as a test of its own |
| `table_with_a_damaged_first_entry_can_be_dropped`, `test_backup_of_a_table_that_has_lost_its_cell_map_can_be_activated` | Stricter: no longer expected failures, and they assert the right result |
| `writer_that_pauses_while_its_table_is_dropped_and_created_again_commits_nothing` | Stricter: the form that an earlier section lists as lost is back, and the later one stays under another name |
| `lock_of_a_crashed_writer_is_replaced`, now `lock_of_a_crashed_writer_delays_only_its_rows_and_only_until_its_timeout` | Stricter: 19 waiters end within 3 s in place of one within 4 s, and another row does not wait. It no longer counts conflicts, which a wait for a lock is not |
| The simulator's model of row changes | Stricter: a change must also commit after each earlier write |
| History checks | Stricter: a hung cache disk is a further fault, during which each node must serve all calls |
| `test_table_may_use_the_stored_names_that_format_version_2_exposed` | Stricter: it asserts the values of both names, in place of a refusal |
| `test_command_follower_exits_at_a_response_of_another_table` | Stricter: the named command must sync a later commit, and the message must not have the secret. It passes the catalog's credential, as does one more test |
| `commit_to_the_copy_before_any_write_of_a_backup_keeps_its_table_readable` | As strict. A backup now refuses an active copy, so the activation moved into the race. The commit still precedes each write in turn, and both outcomes must occur. Another test covers the refusal |
| `next_checkpoint_replaces_a_lost_tombstone_chunk` | As strict: the activation must succeed without `force`, and the checks after it are the same. They compare the restored table only with itself, but the preceding test of a lost chunk compares a copy with its source |
| `purge_rewrites_the_copy_that_an_earlier_purge_commits_under_it`, now `purge_rejects_...` | As strict: the same schedule, two erased rows in total, and the same checks of the row count and the erasure |
| `deferred_rows_stay_deleted_when_they_are_released_after_their_tombstones_have_retired` | As strict: it holds two puts, and still requires that the rows are pending |
| `slow_or_failing_issuer_delays_no_request` | As strict. The mock now caches as `object_store` does. None of 1,000 requests may wait or get an expired token, which needs a refresh after the two failures |
| `sample_overlaps_its_reads_of_the_checkpoint` | As strict: the same bounds for 1,000 rows, because one row no longer needs over 150 reads |
| `generation_keeps_the_classes_if_their_measurement_stalls`, `measure_on_three_nodes` | As strict: they read the measured index in place of the growth, and keep the bound of 1% and the checks of recall |
| `lower_recall_fails_after_fewer_audits`, `strata_are_audited_in_turn_until_one_is_suspicious` | As strict: the same expectations on the new interface |
| The tests of two writers on the mock of MinIO | As strict: the writers reach the store through the limiter, as nodes do |
| Five cases of `test_follow.py` | As strict: they patch the class in place of one object |
| The upgrade's check of each object's version, and the size limit of a set of columns | As strict: the expected version is 5, and a constant replaces `size_of` |
| `benchmarks/check_upgrade.py` | As strict. A store of format 4 already has a write token, so the list of tables marks the start of the upgrade. The kill comes that much earlier |
| `test_cursor_and_snapshot_stay_with_their_table` | Changed later, and not checked by that reader. Its plain number is now one that only the old table has, because [one of both tables](bugs/aliases/python-snapshot-reads-old-table.md) is refused |

Three of the four weaker tests were then restored as that reader proposed: the burst of the two query sets, the update's first attempt, and the client that appends in a loop. The replacement beside repeated updates and folds still has no expected failure.

### After the testers' finds

Another independent reader (a model) read the changes after b817e32d, and ran none of them.

| Test | Verdict |
| --- | --- |
| The learned mode, for `seed 9450, like the rows` and `seed 11153, nearest rows deleted before a rebuild` | **Weaker** than at b817e32d, where they failed with 0.946 and 0.948, and as strict as at 6ef9239c. Only the first has an expected failure, and no fix was tried |
| `test_python_update_widens_a_column_and_keeps_the_other_rows`, which 6ef9239c did not have | **Weaker:** two cases use 0.1234567891 in place of 0.1, which now stays float32, so Python no longer has to read 0.1 back exactly |
| `update_undoes_no_concurrent_write` | The first attempt's schedule is back, but **without its count of conflicts** |
| `burst_of_one_query_leaves_its_stratum_enabled` | As strict. It required that the hard query itself stays calibrated, against the documented rule. Ordinary queries now show the stratum, and the query's recall is checked too. It was not run with a disabled stratum |
| `test_cursor_and_snapshot_stay_with_their_table` | As strict: a new test requires the refusal of an ambiguous number |
| `failed_sync_of_a_file_is_told_from_a_source_that_has_no_sync`, `pending_rows_stay_after_an_upsert_that_has_overtaken_them` | As strict: the same cases and expectations |
| `test_delayed_attempt_does_not_commit_after_its_repeat_was_refused` | Stricter: only an `AssertionError` counts |

## The changes for speed

An independent tester (a model) read each change of an existing test after 037abcbd.

| Test | Change | Verdict |
| --- | --- | --- |
| The MinIO tests with offline drives | They [damage the entry that they name](bugs/s3-servers/minio-drive-tests-miss-their-entry.md), and their reader is cut off until the fault | The old test was wrong, by the recorded requests. The new one is as strict or stricter |
| The start of MinIO | 180 s for 60 s | A wider limit, which bounds no promise |
| The mock of MinIO | ETags follow the content | As strict |
| Seven tests on that mock | A hedge delay of 5 s for 20 ms | Slightly weaker, and undone |
| Two tests of the build's memory | Other sizes, with the same assertions | As strict |

## What is still weaker at 3611df29

An independent reader (a model) read each change from b817e32d to 037abcbd that removes or alters a line of a test, and the whole diff since 6ef9239c of the simulator's client, command and seeds and of
the main test files on recall, row changes, snapshots, backups and lake tables. It ran none of them. No CI script has changed since 6ef9239c. Changes that the table omits are as strict as at 6ef9239c, or stricter.

| Test | Verdict | What would restore it |
| --- | --- | --- |
| `update_undoes_no_write_during_its_first_attempt` | **Weaker** than at 6ef9239c: it counts no conflicts. The old count is wrong now, because the update selects again | Measure the count for both values of `is_retired`, and assert it |
| `burst_of_one_query_leaves_its_stratum_enabled` | **Weaker in cost,** stricter in recall. The hard query had to stay calibrated, and now 90% of the ordinary ones must. That follows the manual's rule for repeated queries | Require that the burst leaves the calibrated share of the same ordinary queries unchanged. Done since |
| The learned mode, for the four sets in `is_expected_failure` | As strict as at 6ef9239c, but below the promise: 0.936 for 100 queries and 0.930 for 50, after a burst. Two were added after they had failed 0.95, so they are **weaker** than at b817e32d | Fix the recall and delete the list. Until then, `seed 11153` needs an expected failure at 0.95. It and the set without normalization have since been fixed, and left the list |
| `replacement_beside_updates_commits_within_the_deadline` | It asserts the right result, but for one seed. **Not restored:** the known issue with repeated folds has no expected failure | A scripted one, in which a fold commits during each attempt |
| `test_python_update_widens_a_column_and_keeps_the_other_rows` | **Weaker** than at b817e32d, by an intended change. No test has replaced its list with 0.1 | Require that Python reads 0.1 and `[0.1]` back as float32 |
| The two other tests that lost an expected-failure mark: the drop with a damaged first entry, and the backup without a cell map | Stricter: both assert the right result | |
| `injected_delay_counts_as_slow_read_time_in_the_foreground` | **Not restored** since before 6ef9239c: half of the delay. A unit test checks the arithmetic exactly | Require the whole delay, less the thread's wait for a core |
| The simulator's limit for a replacement beside a pending update | **Not restored:** 6 s | 3 s, once the known issue is fixed |
| `cut_off_nodes_commit_in_time_beside_cut_off_nodes_with_a_slow_link_to_the_store` | As at 6ef9239c: **the slow nodes may fail** | An expected failure that requires their commits too |
| The burst in an outer stratum | **Not restored** at a share of 42%. A new test requires a recall of 0.95 and more effort there, which is the manual's rule for a moderate burst | Nothing, under that rule |
| `.ci/with-minio` | **Not restored:** no test runs on two drives without parity | A second run with that layout |
| MinIO's three expected failures, the imported file, the paused writer, the congested rebuild, the drift, the appending client and the hedge delay | Restored. The delayed put on MinIO is fixed, so its test has no mark. In that test a node now reads the entry, which aborts the delayed put | |

Five of these were then changed, by a model that had not written them.

| Test | State |
| --- | --- |
| `update_undoes_no_write_during_its_first_attempt` | It counts conflicts again. Its three seeds have 1, 1 and 1 with `is_retired`, and 1, 0 and 0 without. It requires exactly one in the first case, and at most one in the second |
| The replacement beside repeated folds | The expected failure `compaction_commits_while_updates_and_folds_keep_committing`. The compaction restarts 9 times, where it allows 3 |
| Python's 0.1 and `[0.1]` | `test_python_reads_a_float_with_short_digits_back_as_float32` |
| `injected_delay_counts_as_slow_read_time_in_the_foreground` | A read on the test's own thread must count the whole delay, less that thread's wait for a core. The read on another thread keeps its half |
| The slow nodes without peer links | An [expected failure](bugs/commits/distant-cut-off-writers-miss-deadline.md) requires their commits |

## Changes with the fixes of memory and waits

An independent tester (a model) read each change from 3611df29 to 5e4907b0, and ran none. `.ci`, the history checker and the simulator's rules are unchanged.

| Test | Change | Verdict | What would restore it |
| --- | --- | --- | --- |
| `test_idle_tables_stay_within_the_memory_limit` | Mark removed. It expects 413 before 7,000 tables, requires over 550, and adds a restart | **Weaker in workload.** It asserts the peak, but accepts a new limit on tables as the right result | Done: `test_7000_idle_tables_stay_within_their_budget` |
| `test_concurrent_counts_stay_within_the_memory_limit` | Mark removed. It ends after 15 s of CPU time, and not at the last answer | **Weaker.** Later growth goes unseen, and it passes without any answer. It never checked a status or a count | Done: one count runs to its end, and `test_concurrent_counts_end_within_the_memory_limit` runs all on a smaller table. Both check the counts, and require a 200 |
| `each_operation_allocates_at_most_...` (new in this range) | No longer ignored. Its bound rose from 4 to 8 MiB after `verify` took 5.2 MB | Stricter than no test, but **the bound was widened for an untraced failure** | Done: it is [traced](request-memory.md), and the bound is 4 MiB |
| `large_search_never_reads_the_store_while_its_silent_owners_...` | The owners now report progress | As strict for the new rule. Two new tests cover owners that stop. Its reports are mocked | |
| `request_that_needs_the_memory_of_a_stalled_backup_blocks_no_smaller_one` | The large request waits exactly 2 s, and not at least 9 s | As strict: the backup now frees its memory, and the small request still passes a waiting large one | |
| `purge_during_compaction` | Reads resume after the compaction, and not after 10 s | As strict: the order of events is now certain | |
| `test_scan_continues_after_a_failed_page` | Reads the batches of the first page before the fault | As strict: same fault and total | |
| `test_build_of_4096_dimensions_...` | Adds a passing case at 320 MiB | Stricter. The old limit stays a strict expected failure | |
| `test_slow_arrow_scans_leave_the_memory_for_a_get` | Mark removed; asserts a status other than 429 | As strict, but a 500 or 503 passes too | Done: it asserts 200 |
| `tables_are_listed_beside_a_table_with_a_read_error` | Mark removed | As strict, but it asserts only that the call succeeds | Done |
| `minio_outages`, the mock | An `If-None-Match` other than `*` may replace an object | As strict: `*` is unchanged | |
| `burst_of_one_query_leaves_its_stratum_enabled` | Also requires the share from before the burst | Stricter. Its added 200 searches precede the burst | |
| `learned_mode.rs` | Two exemptions and one mark removed; six index seeds | Stricter; all assert the recall | |
| `injected_delay_counts_as_slow_read_time_in_the_foreground`, `commit_on_cut_off_nodes_with_slow_links`, `test_annotation_that_does_not_apply_...`, `test_follower_waits_for_a_catalog_...` | More cases or assertions | Stricter | |
| Marks removed, with unchanged bodies: `slow_loads.rs` (2), `deadlines.rs` (3), `stalled_reads.rs` (4), `attributes.rs`, `maintenance/memory.rs`, `table/memory.rs`, `large_reads.rs`, `distribution/tests.rs`, `parquet_file.rs`, `repair.rs`, `test_memory_limit.py`, `test_deletes_by_filter_...`, `test_update_of_many_values_...` | Expected failures now pass | Stricter. Each asserts the right result. Those for stalled stores accept any error kind | |
| `json_strings.rs` (2 tests), `azure_requests.rs`, `pacer.rs`, `placement.rs`, `context.rs`, `composed.rs`, `search_path_deletes.rs` | Moved, or helpers and signatures only | As strict | |

A second independent tester (a model) read the changes from 5e4907b0 to d7b751ce, and one of 4309a313. The first four rows were changed after they had failed, or had begun to pass.

| Test | Change | Verdict |
| --- | --- | --- |
| `check_default_path_after_burst` | The burst follows any recall below 0.95, and not only one below the lowered bound | **Weaker in workload.** The bounds are the same, but the burst corrects the stratum before the rebuild, so the later check no longer meets the queries that failed it. No expected failure keeps that case |
| `new_traffic_replaces_the_least_recently_used_of_16_classes` | Counts each kind's share of one named class, and not its calibrated share. Also checks its recall | As strict for the replacement, and stricter for the kept kind, the new kind and the recall. **One assertion is weaker:** any share of the replaced kind may now be calibrated through other classes. The recall check covers the harm of that |
| `send_hard_queries` | Selects among 5,000 candidates, and not 2,000 | As strict. The workload changed, but only to meet a precondition: the threshold of 0.8, the minimum of 10 queries and the assertions are the same |
| `calibrate_measures_later_samples_that_a_stratum_admits` (4309a313) | Also requires 0.95 of the large topics alone. It stays an expected failure | Stricter as a requirement, but **weaker as a guard.** The expected text "after sorted samples" matches both labels, so the test also passes if the mixture falls below 0.95 again. Restored: it expects the second label |
| `counts_are_limited_and_a_stalled_one_blocks_no_count_of_another_table` | Another table's count must succeed beside 40 stalled ones, where it had to get 429 beside 4. The third count of one table must get 429 | Stricter for isolation: the old assertion required the bug. **Weaker for the node's limit,** which it no longer reaches. An expected failure with two stalled tables now reaches it |
| `test_cancelled_read_of_a_scan_loses_no_row` | Reads all batches of the first page before the pause | As strict: the same fault, timeout and assertion, and the cancelled read still waits for the node |
| The unit test in `omitted_values.rs` | The limit is the text's length, and not the row's less one. It expects the lowest limit that keeps the value | As strict for the new rule. A second test adds exact bounds |
| `stalled_opening_or_listing_delays_that_of_another_large_table_...` | The timeout is 2.9 s, and not 11 s | Stricter |
| `tables_are_listed_beside_a_table_with_a_read_error` | Asserts the listed names | Stricter |
| `test_slow_arrow_scans_leave_the_memory_for_a_get` | Requires 200, and not any status but 429 | Stricter |
| `test_concurrent_counts_stay_within_the_memory_limit` | Requires an answer, and 200 or 429 for each | Stricter. It still checks no count, and passes if all answers are 429 |
| `test_ingest_of_an_export_is_refused_with_its_conversion` | Its ids exceed 2^53 | Stricter |
| `write_annotated_file` | Writes one row for each value | As strict: the file of one value is the same |

The two recall tests among those were then changed, by a model that had not written them.

| Test | State |
| --- | --- |
| `check_default_path_after_burst` | With its old condition, the foreign queries had 0.937 after the rebuild. [That bug is fixed](bugs/recall/unmeasured-queries-lose-recall-under-dot.md), and the function and the exempt sets are deleted: each set needs 0.95 from its first query |
| `new_traffic_replaces_the_least_recently_used_of_16_classes` | Margins admit 0.19 of the replaced kind, as they should. A second run has kinds that lie twice as far apart, and requires a calibrated share below 0.1 again |
| `read_only_table_keeps_its_recall_when_its_traffic_shifts` | Its mark is removed. It required a status below 0.93, and now one of 0.95. The expected failure for a named snapshot keeps the old assertions |

## Changes of existing tests from d7b751ce to 550f0c1d

An independent tester (a model) read each change that removes or alters a line of a test, or removes an expected-failure mark, and ran none. `.ci`, the simulator and the history checker are unchanged.
No changed test asserts a loss or a wrong answer. One test is deleted, one requires something else than before, and one lost its mark with another workload.

| Test | Change | Verdict | What would restore it |
| --- | --- | --- | --- |
| `test_updated_row_follows_the_removal_of_its_file` | Moved, and its mark is removed. The removal had to remove the updated row or give it its new vector. Now it must get 400 and change nothing | **Another requirement,** and its name no longer holds. The test itself deletes or upserts the row before the removal, so the last assertion is **weaker** for that row. It does exclude the wrong answer | Keep the old form as an expected failure, or record the refusal as the intended rule and rename the test |
| `probes_overlap_on_a_distant_store_but_not_on_a_congested_one` | Deleted with the spacing of probes | **Weaker.** Its two cases of four overlapping probes still describe the code, and lose their unit test. The two congested cases describe the code that was undone | Keep the first two cases |
| `read_only_table_keeps_its_recall_when_its_traffic_shifts` | Mark removed. It runs on two nodes, and requires a status of 0.95 in place of one below 0.93 | Stricter for single searches. It requires that a named snapshot and a batch keep their uncorrected results, which is the promise of repeatability. Only the named snapshot has an expected failure for its recall | An expected failure for the recall of a batch |
| `new_node_lists_no_dropped_table_whose_log_is_unreadable` (added in this range) | Mark removed. It drops with `drop_table_with_reservation`, and no longer with `drop_table` | Right result, but **weaker in workload.** The old form is the drop of an earlier release, which is still a known issue, and for which the journal names no test | Keep the old form as an expected failure |
| `test_json_text_of_scalars_keeps_its_values_through_pandas` | Mark removed; same body | Stricter, but it passes by a refusal, which it always allowed. Numbers alone have a new expected failure | |
| `test_keyed_repeat_does_not_reach_the_alias_that_has_replaced_its_table` | Mark removed; same body | Stricter. It accepts any error, but requires that no row is added, and that a new key commits | |
| `test_deferred_append_of_format_2_repeats_with_its_first_snapshot`, `test_purge_of_large_incompressible_pages_...` | Marks removed; same bodies | Stricter: they assert the first response, and the peak | |
| `delta_that_is_overwritten_with_another_of_its_size_gives_no_wrong_search` | Mark removed; same assertions | Stricter. An error of damage is a right result. Objects of an earlier release have a new expected failure | |
| `learned_mode.rs`, `TestTable::measure_recall` | Two marks, the exempt sets and `check_default_path_after_burst` are removed | Stricter: each set needs 0.95 from its first query | |
| `calibrate_measures_later_samples_that_a_stratum_admits` | Mark removed; also runs in calls of 60 samples | Stricter: the mixture and the large topics both need 0.95 | |
| `new_traffic_replaces_the_least_recently_used_of_16_classes` | A second run with twice the distance requires a calibrated share below 0.1 | Stricter. The first run is unchanged | |
| `each_operation_allocates_at_most_its_reservations_and_a_constant` | 4 MiB in place of 8, with the same requests and 2 GiB | Stricter. The exact batch at 256 MiB is a new expected failure | |
| `test_concurrent_counts_stay_within_the_memory_limit` | It requires a 200 with the right count. It counts `tenant = 2`, because another test deletes rows of tenant 1 | Stricter, with the same number of matches | |
| `send_hard_queries` and the helpers beside it | Split into functions | As strict: the same thresholds | |
| `interrupt_flush` on the mock of MinIO | Can omit the restart's delay | As strict: the delay is the default | |
| `write_blocks`, `loaded_fold_follows_the_deltas_...`, `publish_index_that_lacks_rows` | A new argument, and copies get the tag of their path | As strict | |
| `serve_rest_catalog` in `lake_support.py` (3611df29 to d7b751ce) | An entry of bytes is the body of a 200 | As strict: a status gives the same response as before | |

### The earlier entries that were weaker

| Entry | State |
| --- | --- |
| `check_default_path_after_burst`, and the learned mode's exempt sets | Restored |
| `new_traffic_replaces_the_least_recently_used_of_16_classes` | Restored at twice the distance. At the old distance only the recall is checked |
| `calibrate_measures_later_samples_that_a_stratum_admits` | Restored: no mark hides either assertion |
| `each_operation_allocates_at_most_...` | Restored to 4 MiB |
| `test_concurrent_counts_stay_within_the_memory_limit` | Restored. On the large table only one count must end, and all must on 2 million rows |
| `counts_are_limited_and_a_stalled_one_...` | Its expected failure with two stalled tables now passes. The delay of the healthy count is a new expected failure |
| The simulator's 6 s for a replacement beside a pending update | **Not restored** |
| `.ci/with-minio`: two drives without parity | **Not restored** |
| `injected_delay_counts_as_slow_read_time_in_the_foreground`: half of the delay on another thread | Unchanged |

Since that reading, the drop without a reservation has its expected failure again. The refusal of a removal with updated rows is the intended rule. The probes' test is not restored, because the function that it called is gone.

A further tester (a model) read the changes from 550f0c1d to 3e25644e. The test of a nested NaN became an expected failure, because its fix was undone. `test_unmarked_result_stores_none_of_its_fields` now drops a search's ambiguous fields, which another test requires to be refused.
The case of a load that made the head had lost its check that the load expires at all, and has it again. The other changes are as strict or stricter.
