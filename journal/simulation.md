# Deterministic simulation

## Making one seed reproduce one run

The first version ran the nodes as tasks of a paused single-thread tokio runtime, with seeded randomness and biased
`select!`. I expected that to be deterministic. Two runs of 60 seeds failed on different seeds. Tokio's `watch` channel
spreads its waiters over eight lists with an unseeded generator, so it wakes them in a random order.

| Option | Verdict |
| --- | --- |
| `Builder::rng_seed` | Needs `--cfg tokio_unstable` for the whole build |
| A watch channel of our own | Changes product code for a test |
| A scheduler that takes the set of woken tasks and polls it in a seeded order | Chosen. It also explores interleavings, which tokio's FIFO queue does not. |

With it, 100 seeds that each ran twice had equal digests. Several waiters of one channel inside one `FuturesUnordered`
could still differ; `--check-determinism` would show that.

A run took 0.45 s of CPU in a release build. With 8 calibration queries in place of 256 it takes about 0.12 s, and the
profile is flat.

## The model

Each writer has its own ids and sends one write at a time, so the order of an id's writes is known without reading the
log. A write with an unknown outcome makes its rows optional, and one of them in an answer makes all of them required.
Half of the searches ask for more rows than exist, which turns an approximate index into an exact test of "each row once".

Matching a result to a row by id, position and nearest distance gave a false alarm when two versions were equally far
away. The workload now never gives an id the same position twice.

## Results

100,000 seeds take a little over three CPU-hours. What ran:

| Runs | Commit | Wrong answers, lost writes, missing progress | Other failures |
| --- | --- | --- | --- |
| Seeds 1,000 to 8,999: 446,000 searches, 524,000 writes | shortly before `5856640` | 0 | 1 search over 3 s |
| Seeds 100,000 to 106,999 | `2bd7a6c` | 0 | 4 slow searches, and 3 failures from the last two fixed items below |
| A crash at each of the 320 store writes of seed 1, in four ways | `2bd7a6c` with the last two fixes below | 0 | 0 |
| About 43,000 seeds from 1,000,000 | `9e9e080` | 0, apart from the simulator's own bug below | 14 slow searches |
| Seeds 2,000,000 to 2,099,999: 5.6 million searches, 17 million log entries | `3f8980e` with the checkpoint repair | 0 | 29 slow searches, from the last two items below |
| Seeds 3,000,000 to 3,002,999 | `aeb45ac` | 0 | 0 |
| Seeds 4,000,000 to 4,001,999 | `2d1bfd4` with the pause at data files | 0 | 0 |
| Seeds 10,000,000 to 10,100,001 | `6d39c6c` | 0 | 31 slow writes and 2 slow searches, from the first two items below |
| Seeds 10,000,000 to 10,100,000: 9.2 million calls to healthy nodes, 6,147 fenced writes | `1594fab` | 0 | 0 |

| Found | State |
| --- | --- |
| The longer forward timeout made a healthy node wait up to 11 s for a slow committer. The fixed 160 seeds passed. | Fixed: [commit forwarding](commit-forwarding.md) |
| A search whose snapshot had expired, and whose requests to both owners were lost, waited 1 s more for each | Fixed: it waits only if the failure was a refusal or an outage |
| A calibration that outlived its publication scanned a pending fold of the same model, and panicked | Fixed |
| An owner that answered pings but not scans cost 1 s in every round of a query (1% of seeds) | Fixed |
| A commit waited for a silent committer again after each checkpoint, up to 4.7 s | Fixed |
| `verify` answered `snapshot_expired` when it outlasted the retention | Fixed |
| The simulator panicked if the log was damaged just after a drop | Fixed |
| With 64 KiB of query memory, a search reads the deltas cluster by cluster, one read after another. About 1 seed in 1,500 exceeds its time limit. Seeds 6864 and 100717 were examined, and both had that memory. | Fixed: [warm-up](warm-up.md) |
| The simulator restored a damaged log entry after a power failure had removed it, over a new entry of that name | Fixed |
| Only 3 of 480 seeds fenced a write, so the fixed seeds missed that case after one change of the schedule in three | Fixed: a fault that pauses a writer at its data file. The 160 seeds fenced 12 writes then, and 13 on a later schedule. |
| A request to a shard's first owner was lost, and the hedge then failed on an expired snapshot. The search waited for the lost request without a limit. | Fixed: 28 of the 29 seeds pass with that change |
| Seed 2077998 has 64 KiB of query memory, S3 latency and a retention of 1 s. A search on an index node made four attempts of 4 s, each of which ended on an expired snapshot, and so exceeded its 15 s. | Fixed: see below |

On later commits seed 2077998 passed, but only because its schedule had changed, so it was examined on the commit of its
first failure. Two bounds were considered. Counting the first attempt among the three would give 12 s, and would cost an
attempt on a table with no retention, where attempts are short and the last one is useful. The search now gives up once
its repeats have taken 3 s: a pause of the node explains one slow attempt, but not two. With only that change, the seed
passes on the old commit. In 3,795 further seeds with that memory and latency and a retention of at most 1 s, run before
this change but with [two cold reads at a time](history-check.md#second-review), 3 of 122,000 searches took over 9 s, and none 12 s.

Three limits were changed after their first failures, and a second reader checked each. Searches with caches of a few KiB
on S3 latency get 15 s. No node counts as healthy while a log entry is corrupt. The test with a ten times slower builder
has a retention of 10 s: at 2 s, that node could never load a snapshot before GC had deleted its checkpoint, which is a
real limit and is in the guarantees. `rescore` had 15 s too, and now has 3 s like any search.

## The checks can fail

A temporary patch put each safety rule behind an environment variable. With each rule off in turn, the catalog's tests,
the scripted races and some random seeds ran. The last column counts the seeds that failed for another reason than a slow
search; a dash means that the batch did not finish.

| Rule removed | A test that fails | Seeds |
| --- | --- | --- |
| Fence in `apply` | `indexer_that_pauses_across_the_fence_and_a_gc_round_is_fenced` | 1 of 160 |
| Operation id | `paused_committer_does_not_replay_a_delete_over_a_newer_row` | 32 of 160 |
| Search of the key index after a checkpoint | `ambiguous_put_is_resolved_after_its_key_has_moved_into_a_checkpoint` | 17 of 160 |
| Table uuid | `writer_that_pauses_while_its_table_is_dropped_and_created_again_commits_nothing` | 2 of 160 |
| A rejected put is not a commit | `commit_on_a_stale_head_keeps_the_appends_that_won` | - |
| No retirement during a build | `rows_deleted_during_a_rebuild_stay_deleted_although_the_old_generation_folded_them` | 33 of 160 |
| Retirement needs the tombstone's files folded | `row_deleted_in_an_uncovered_file_stays_deleted_after_a_fold_and_a_rebuild` | 10 of 160 |
| Retirement needs every shard to have applied it | `tombstone_stays_while_a_shard_has_not_applied_it` | 65 of 160 |
| A delta starts at `covered_end` | `second_of_two_indexers_that_publish_one_interval_is_rejected` | 28 of 160 |
| A run's generation is current | `delta_of_the_old_generation_is_rejected_after_the_swap` | 12 of 160 |
| A merge replaces exactly its inputs | `merge_whose_inputs_a_fold_has_taken_is_rejected` | 1 of 40 |
| A merge does not cross a fold's cut | `merge_replaces_exactly_its_inputs_and_never_crosses_a_fold_cut` | 0 of 40 |
| A folded shard ignores the deltas below the cut | the same | 0 of 40 |
| A fold belongs to its round | `shard_folds_once_and_only_in_its_own_round` | 1 of 40 |
| Only the registered build publishes | `builder_that_wakes_after_it_was_abandoned_and_replaced_cannot_publish` | 0 of 40 |
| A checkpoint's parent is the latest | `second_of_two_concurrent_checkpoints_is_rejected` | 7 of 40 |
| Freshness probe | 36 tests | 40 of 40 |
| The probe starts after the query arrives | `few_nodes_of_a_large_cluster_probe_the_store_and_all_stay_fresh` | 3 of 40 |
| Sync of another writer's log entry | `retry_that_is_acknowledged_from_an_unsynced_entry_survives_a_power_failure` | - |
| Sync of another writer's task marker | **None at first.** Now `task_marker_that_a_later_step_depends_on_survives_a_power_failure` | 0 of 40 |
| GC waits for the fence (index objects) | `collector_that_pauses_before_its_deletes_harms_nothing` | - |
| GC waits for the fence (data files) | `slow_upload_commits_within_the_staging_grace_whatever_the_retention` | - |
| GC keeps a registered build's objects | `builder_that_pauses_across_the_fence_and_a_gc_round_still_publishes` | 29 of 40 |
| GC keeps what old snapshots reference | `every_retained_snapshot_can_be_replayed_after_each_round` | 19 of 40 |
| The full retention (halved) | `wrong_clocks_neither_shorten_nor_extend_the_retention` | 3 of 40 |
| Ages on the store's clock | the same | 1 of 40 |
| A missing object is explained by expiry | `pinned_query_whose_snapshot_expires_under_it_is_refused` | 2 of 40 |
| Tombstones in the index scan | `owner_that_is_behind_the_coordinator_catches_up_before_it_answers` | 39 of 40 |
| A speculative search is redone after a delete | the same | 9 of 40 |
| Tombstones in uncovered files | `row_deleted_in_an_uncovered_file_stays_deleted_after_a_fold_and_a_rebuild` | 16 of 40 |
| Deletion vectors in an exact search | `deletes_of_one_file_that_several_shards_fold_all_apply_to_exact_search` | 38 of 40 |
| Deletion vectors in a rebuild | `table_whose_rows_were_all_deleted_finds_the_rows_appended_later` | 38 of 40 |
| An overlay ends at the snapshot's `covered_end` | `promises_hold_under_random_faults` | 33 of 40 |
| Checksum | `damage_to_any_object_gives_a_cold_node_an_error_or_the_right_answer` | 0 of 40 |

Random faults are weakest on the fence and on stale builders, which need a long pause at one request. That is what the
scripted races are for. The directory store's own `fsync` calls are invisible to the simulator; a unit test lists them.

## Known bugs of other table formats

A survey of the issue trackers of Lance, Iceberg, Delta, Paimon and SlateDB gave these kinds of bugs.

| Kind | Test |
| --- | --- |
| A stored commit is taken for a failure, or for another writer's | `put_that_is_stored_but_reports_an_error_commits_once`, `put_that_reports_an_error_and_is_stored_later_commits_once` |
| A retry adds a file twice | `repeated_key_commits_once_also_while_the_first_write_is_in_flight`, `path_cannot_be_registered_twice_before_or_after_a_checkpoint` |
| 409 is taken for an existing object | `put_that_is_rejected_with_nothing_stored_is_repeated_for_the_same_entry` |
| A stalled writer reuses a collected version | `node_that_paused_for_longer_than_the_retention_catches_up_without_collected_objects` |
| No `fsync`; a rename replaces a commit | `put_and_sync_make_the_file_and_every_unsynced_ancestor_durable`, `directory_store_keeps_the_contract` |
| Maintenance loses every race, or is aborted by deletes | `builder_with_ten_times_the_latency_publishes_under_constant_ingest_and_gc` |
| A retry on the old parent loses appends | `commit_on_a_stale_head_keeps_the_appends_that_won` |
| Compaction brings deleted rows back | `rows_deleted_during_a_rebuild_stay_deleted_although_the_old_generation_folded_them` |
| Expiry removes a running job's base | `registered_build_keeps_its_objects_and_publishes_after_its_base_has_expired` |
| A commit's cost grows with the table | `cold_start_reads_no_chunk_and_commits_and_warm_path_lookups_read_nothing` |
| Index and scan both return a row; a valid delta is dropped | `overlay_rows_beyond_covered_end_have_no_effect`, `merge_replaces_exactly_its_inputs_and_never_crosses_a_fold_cut` |
| File ids are reused | `file_ids_are_not_reused_after_every_row_is_deleted`, `table_that_was_created_again_shares_nothing_with_the_dropped_one` |
| A search mixes two snapshots | `pinned_search_repeats_its_result_after_deltas_and_a_rebuild` |
| Deletes apply after the top k | `search_finds_the_nearest_live_rows_behind_10000_deleted_ones` |
| Cleanup deletes an uncommitted file | `writer_that_pauses_across_the_fence_and_a_gc_round_is_fenced` |
| Cleanup goes by a file's age | `replaced_objects_stay_for_the_retention_and_then_go_without_waiting_for_the_fence` |
| Cleanup deletes a needed checkpoint or sidecar | `every_retained_snapshot_can_be_replayed_after_each_round`, `file_index_of_a_retained_snapshot_stays_after_its_file_has_moved_into_a_chunk` |
| Cleanup fails a long read | `pinned_query_whose_snapshot_expires_under_it_is_refused` |
| Files leak after a failed cleanup | `objects_that_a_failed_round_or_a_late_upload_left_go_in_a_later_round` |
| A builder holds a whole partition | `rebuild_in_little_memory_keeps_every_row_of_a_skewed_table` |
| Compaction renumbers rows under an index | Cannot occur: no data file is rewritten |

## Fuzzing

One short run of each target, without a sanitizer. `request_body` ran 406,000 inputs in 200 s with no failure.
`stored_object` runs about 40 inputs a second, and panicked after 1,816: a data file's layout with a valid checksum and a
reversed byte range. That range is now an error.

Longer runs of `stored_object`, at about 400 inputs a second, showed that most decoders trusted a valid checksum. None of
these needs less than a forged checksum or a bug in a writer, but the endless search would have held a thread forever.

| Inputs | Found | Fix |
| --- | --- | --- |
| 10,000 | 7 panics: index errors in the model, a reversed range in a segment directory, a division by zero in a layout | Each of the three decoders checks its structure |
| 44,000 | A checkpoint root with fewer files than its count; a search that never ended | The root is checked |
| 42,000 | The same endless search. I had guessed an invalid search effort in the root. It was a NaN priority, which no selection takes. | A NaN ranks last |
| 346,000 in 15 minutes | A layout whose vectors are no floats | Refused |
| 396,000 in 30 minutes, and 6.7 million of `request_body` | Nothing | |
| Over 480,000, after the reads of single cells were added | A model with a `cell_row_count` of 0 made their size estimate divide by zero | Refused |
| 219,000 after that fix, in two processes of 7 minutes | Nothing | |
| 2.3 million of `request_body`, with compressed Arrow streams in the corpus | A batch with no column and 2^64 rows declared a size of zero, and the node wrote empty row groups until it had no memory. This one needs no forged checksum, only a request. | A batch's row count is part of its size |
| 5.5 million of `request_body` after that fix | Nothing | |

## Changes to the damage test

`damage_to_any_object_gives_a_cold_node_an_error_or_the_right_answer` changed in two ways, and kept its assertions. It repeats its upsert
until no checkpoint follows, because a cold node otherwise never reads the change object. It damages index objects last, because their
damage causes a commit whose checkpoint would hide the other listed objects.

## Deferred writes

Three runs in ten now send some attempts of their appends and registrations with `defer`, and flush. Extending a scripted test from queued
to bulk writes found one wrong answer: a bulk append that was repeated with `defer=true` returned before it took effect, and a later delete
missed its 400 rows.

## Second reading of changed tests

| Test | Finding |
| --- | --- |
| The index's delete loop | It had stopped testing the default precision, which finds 969 of 1,000 where release 0.1.0 found at least 985, because [fewer searches are rescored](code-precision.md). Both precisions are now tested: 985 with fine codes, and 963 at the default, which is 985 less the loss that the rescoring rule permits. |
| `reads_of_entries_from_the_store...` | The reads grow 3.03 times, so the first limit of 3 no longer holds. It is now 3.5 in place of 4. A read for each delta would give 15. |
| `models_of_many_tables...`, `nodes_with_room_for_less...` | Less memory restores their precondition and makes their assertions harder. |
| The calibration's timeout | An observer that fails at once did not test a calibration that hangs. `generation_is_published_although_its_calibration_gets_no_answer` now does, with real nodes. |
| The damage test | It keeps every assertion and damages the same objects. |
| The history check on MinIO | The proxy adds five faults and removes none. |

## The faults and checks of a run

For 20 simulated seconds, clients append, upsert, register, defer, flush, delete, replace files, purge, search, filter, get rows by id, change the attributes, verify and drop a table of a few hundred
rows, under a random subset of these faults:

| Part | Faults |
| --- | --- |
| Node | A crash at any time, or during a write that is then lost, applied, applied later or left unsynced; a shutdown; a pause of up to 14 s, which exceeds the retention; a clock up to 400 days wrong |
| Committer | 4 to 40 times the latency of the store; a pause for 0.4 s of every 0.5 s |
| Network | Partitions of any set of one-way links; lost messages; messages delayed by up to 8 s |
| Store | An outage for one node; ten times the latency; requests that fail, stall, are applied but fail, fail but are applied later, or are falsely rejected; a flipped bit or truncation in any object |
| Power | All nodes crash, unsynced objects vanish, and recent deletions are undone |

Every answer is compared with a list of rows, and half of the searches ask for all rows. Some are repeated on their snapshot,
on any node, and must give the same results unless they report `searched_snapshot`. A filtered search or a lookup is compared with the rows of that list that match. Every error needs a cause, and
a healthy node has to answer in 3 s (15 s for `exact`, or with caches of a few KiB on S3 latency). A write may get 429 for the index only
above the reserved rate, and while a build, a delta or an earlier write is in progress. Then the faults stop: the index has to cover all files, tombstones have to retire,
garbage has to go, and every node has to return every row after one more power failure.
No idempotency key may be in two log entries, and a 409 needs its key in the log of a dropped table. The tests require a recall of 0.95 before the
index has settled, and separately afterwards.

The scripted runs of `cargo test -p vlake-sim commit_deadline` require every write on a healthy node to succeed within 3 s. They have a slow or stalled committer
on a store with the latency of a distant MinIO, or up to 64 writers whose links are all cut.

The overload runs also charge time. Each machine has one core, on which a task costs a fixed time plus a time for each
vector component or byte that it handles, and each network interface has a bandwidth. They offer three times the peak
rate, and check the goodput, the p99 and the recovery: `cargo test -p vlake-sim overload -- --show-output`.

## Tests that force a case of a promise

Random faults rarely reach these cases of the [promises](../docs/guarantees.md#promises), so each has a scripted test.

| Promise | Test | Crate |
| --- | --- | --- |
| Durability | `put_that_is_stored_but_reports_an_error_commits_once`, `put_that_reports_an_error_and_is_stored_later_commits_once`, `put_that_is_rejected_with_nothing_stored_is_repeated_for_the_same_entry`, `query_does_not_use_a_probe_that_started_before_it_arrived` | `vlake-catalog` |
| | `retry_that_is_acknowledged_from_an_unsynced_entry_survives_a_power_failure`, `node_that_paused_for_longer_than_the_retention_answers_on_a_fresh_snapshot`, `pending_write_whose_call_has_failed_takes_effect_before_later_writes` | `vlake-sim` |
| | `put_and_sync_make_the_file_and_every_unsynced_ancestor_durable`, `directory_store_keeps_the_contract`, `minio_keeps_the_contract`, `store_that_ignores_the_condition_of_a_put_is_refused`, `server_that_fails_only_the_last_race_is_refused_until_its_record_is_deleted` | `vlake-storage` |
| Snapshot isolation | `rows_deleted_during_a_rebuild_stay_deleted_although_the_old_generation_folded_them`, `row_deleted_in_an_uncovered_file_stays_deleted_after_a_fold_and_a_rebuild`, `second_of_two_indexers_that_publish_one_interval_is_rejected`, `delta_of_the_old_generation_is_rejected_after_the_swap`, `merge_whose_inputs_a_fold_has_taken_is_rejected`, `owner_that_is_behind_the_coordinator_catches_up_before_it_answers`, `owner_that_is_on_a_newer_generation_answers_for_the_requested_snapshot` | `vlake-sim` |
| | `paused_committer_does_not_replay_a_delete_over_a_newer_row` | `vlake-catalog` |
| | `concurrent_exact_searches_share_a_pass_and_keep_their_own_snapshots`, `search_that_a_delete_outdates_is_repeated_while_the_probe_is_in_flight` | `vlake-query` |
| Atomic commits | `promises_hold_after_a_crash_during_a_store_write`, `appends_and_upserts_that_are_refused_as_overload_never_take_effect`, `builder_that_wakes_after_it_was_abandoned_and_replaced_cannot_publish`, `writer_that_pauses_while_its_table_is_dropped_and_created_again_commits_nothing` | `vlake-sim` |
| Kept answers | All of `tests/simulation/kept_answer_races.rs` | `vlake-sim` |
| Updates and deletes by filter | `promises_hold_for_updates_and_deletes_by_filter_under_random_faults`, and all of `tests/simulation/row_change_races.rs` | `vlake-sim` |
| Never blocked | `sender_commits_directly_when_the_committer_pauses_before_its_put`, `node_without_peers_commits_while_a_committer_puts_back_to_back`, `sender_whose_store_is_fast_again_does_not_wait_for_a_committer_without_a_store`, `sender_that_would_lose_a_direct_commit_forwards_to_the_next_committer`, `late_stale_answer_and_lost_second_attempt_share_one_timeout`, `sixty_four_busy_nodes_whose_links_are_all_cut_share_entries`, `slow_committer_hands_its_role_over_and_gets_it_back_when_it_is_fast_again`, `overload_is_refused_in_time_and_keeps_the_goodput`, `probes_and_commits_do_not_starve_each_other_on_a_store_whose_reads_block_writes` | `vlake-catalog` |
| | `search_reads_the_store_when_all_owners_are_paused`, `stalled_exact_search_does_not_hold_the_read_buffers_of_other_searches`, `search_that_is_longer_than_the_retention_fails_at_its_deadline`, `silent_owners_cause_no_refusal_under_load` | `vlake-query` |
| | `exact_searches_leave_a_short_queue_at_a_saturated_store`, `searches_that_would_queue_in_the_network_are_refused`, `scans_of_a_bulk_backlog_share_a_pass_and_the_excess_is_refused_at_once` | `vlake-query` |
| | All of `tests/simulation/overload.rs` | `vlake-sim` |
| | `bulk_write_commits_without_an_index_when_indexing_stops` | `vlake-sim` |
| Progress | `generation_swap_publishes_the_queued_write_whose_delta_it_outdates`, `bulk_writes_complete_between_rebuilds_that_run_back_to_back`, `builder_with_ten_times_the_latency_publishes_under_constant_ingest_and_gc` | `vlake-sim` |
| | `rebuild_of_40_minutes_publishes_at_the_first_attempt_under_constant_change` | `vlake-indexer` |
| Recall | All of `tests/recall` | `vlake-node` |
| | `every_class_of_filters_has_the_promised_recall_and_selective_ones_scan_little` | `vlake-index` |
| | All of `tests/engine/filters.rs` | `vlake-query` |
| Measured recall equals brute force | All of `tests/engine/recall.rs` | `vlake-query` |
| | `search_finds_the_nearest_live_rows_behind_10000_deleted_ones` | `vlake-sim` |
| Retention | `pinned_query_whose_snapshot_expires_under_it_is_refused`, `indexer_that_pauses_across_the_fence_and_a_gc_round_is_fenced`, `writer_whose_staged_file_was_collected_stages_it_again`, `wrong_clocks_neither_shorten_nor_extend_the_retention` | `vlake-sim` |
| | `every_retained_snapshot_can_be_replayed_after_each_round`, `registered_files_and_foreign_objects_are_never_deleted` | `vlake-catalog` |
| Removal | All of `tests/simulation/removal_races.rs` | `vlake-sim` |
| | All of `tests/catalog/removal.rs` | `vlake-catalog` |
| | `no_object_and_no_cache_holds_a_purged_row`, `table_recovers_from_a_lost_file` | `vlake` |
| | All of `tests/maintenance/purge.rs` | `vlake-node` |
| Backups | All of `tests/maintenance/backup.rs` | `vlake-node` |
| Integrity | `damage_to_any_object_gives_a_cold_node_an_error_or_the_right_answer`, `lost_or_damaged_index_object_is_rebuilt_from_the_data_files` | `vlake-sim` |
| | `checkpoint_whose_root_could_not_be_stored_is_not_published`, `torn_or_lost_checkpoint_roots_are_replaced_by_a_replay`, `damaged_path_tables_and_file_chunks_are_restored_by_verify` | `vlake-catalog` |
| | `damaged_file_is_a_miss_and_can_be_put_again` | `vlake-storage` |

## Two timeouts with row changes

An independent tester (a model) ran 1,200 fresh seeds, and found no wrong answer. On commit `6a0dcda5`, two of the 300 with `--row-changes` timed out, and neither is fixed. In seed 940082 with `--mixed-sizes`, a replacement waits behind a pending update, which is a known issue.
In seed 910135, the final scan of many small files exceeds the simulated client's timeout. One history check with seed 77 had one 503 under 48 load clients on 4 shared cores, which was not diagnosed.
