# Open bugs and their tests

Rows of the README's [known issues](../README.md#known-issues), each with its strict expected failure and its entry. Where a row has no such test, the table says why: a test that fails only sometimes cannot be strict.

## Calls that are blocked or late

| The row begins with | Expected failure | Journal |
| --- | --- | --- |
| A node's standard error takes no output | `audit_lines_survive_a_stall_of_the_output` | [stalled-log-drops-audit-lines](bugs/server/stalled-log-drops-audit-lines.md) |
| A sharded table of 768 dimensions gets its first cross-modal searches | `wide_searches_end_within_the_deadline`. It shows only the cost of their path. The refusals need saturated cores | [sharded-768-table-refuses-searches](bugs/searches/sharded-768-table-refuses-searches.md) |
| A large table of 768 dimensions has lost hundreds of the nearest rows | `searches_that_delete_their_results_scan_at_most_three_times_the_rows` | [deleted-results-overload-a-large-table](bugs/searches/deleted-results-overload-a-large-table.md), [searches-stay-conservative-after-deletes-and-a-rebuild](bugs/searches/searches-stay-conservative-after-deletes-and-a-rebuild.md) |
| A large table of 768 dimensions has just swapped | None: seen only on 100 million rows, and not diagnosed | [nodes-recover-slowly-after-a-swap](bugs/searches/nodes-recover-slowly-after-a-swap.md), [restarted-768-table-refuses-searches](bugs/searches/restarted-768-table-refuses-searches.md) |
| A table of a billion rows swaps | None: the cause was system CPU time at that size, and its fix has not run there | [swap-on-a-billion-rows-refuses-searches](bugs/searches/swap-on-a-billion-rows-refuses-searches.md) |
| A node of 256 MiB without a disk cache | None: the refusals and the peak depend on the machine's load | [small-node-overload](bugs/memory/small-node-overload.md) |
| A large table gets a new kind of traffic | `wide_searches_end_within_the_deadline`. It shows the cost of their path | [new-traffic-is-slow-until-learned](bugs/searches/new-traffic-is-slow-until-learned.md) |
| A large sharded table gets many searches with `k` = 1,000 | None: a simulated clock does not measure CPU time | [costly-searches-slow-a-sharded-table](bugs/searches/costly-searches-slow-a-sharded-table.md) |
| A conservative search opens 8,192 clusters | `wide_searches_end_within_the_deadline` | [wide-search-exceeds-deadline](bugs/searches/wide-search-exceeds-deadline.md) |
| The nodes are short of CPU | None: it needs a real shortage of CPU | [starved-nodes-time-out-after-a-failure](bugs/searches/starved-nodes-time-out-after-a-failure.md) |
| A node of a sharded table dies | None: a simulation has no utilization | [surviving-nodes-lack-capacity](bugs/searches/surviving-nodes-lack-capacity.md) |
| A node with almost no memory for the index resumes | None: no seed or script is known that shows it | [resumed-node-without-memory-refuses-search](bugs/searches/resumed-node-without-memory-refuses-search.md) |
| Cross-modal searches reach a node that has no disk cache | `concurrent_cross_modal_searches_succeed_on_a_node_that_cannot_cache_the_index` | [cross-modal-searches-get-429-without-cache](bugs/searches/cross-modal-searches-get-429-without-cache.md) |
| Many searches filter on an attribute that is not indexed yet | `filters_on_a_pending_attribute_may_take_the_permits_that_are_free` | [pending-filters-leave-permits-unused](bugs/filters/pending-filters-leave-permits-unused.md) |
| Concurrent searches read earlier snapshots | `earlier_snapshots_of_several_tables_load_concurrently_within_the_search_timeout` | [first-replays-of-several-tables-time-out](bugs/searches/first-replays-of-several-tables-time-out.md) |
| No index node has read the footers | None: no fixture of an earlier release has thousands of files | [filter-waits-for-footers-of-earlier-files](bugs/upgrade/filter-waits-for-footers-of-earlier-files.md) |
| An upgrade is in progress | `first_upgraded_node_searches_without_store_reads` | [rolling-upgrade-refuses-searches](bugs/upgrade/rolling-upgrade-refuses-searches.md) |
| An update or a delete by filter selects a row | `delete_by_filter_of_a_deferred_row_does_not_wait_for_the_rebuild` | [row-change-waits-for-rebuild](bugs/updates/row-change-waits-for-rebuild.md) |
| The network between the nodes loses messages | `writes_beside_pending_writes_end_in_time_on_a_lossy_network` | [writes-miss-deadline-on-lossy-network](bugs/commits/writes-miss-deadline-on-lossy-network.md) |
| Nodes cannot reach each other | `cut_off_nodes_with_a_slow_link_to_the_store_commit_in_time` | [distant-cut-off-writers-miss-deadline](bugs/commits/distant-cut-off-writers-miss-deadline.md) |
| MinIO is over about 50 ms away | `creation_ends_within_the_deadline_on_a_minio_that_is_120_ms_away` | [creation-misses-deadline-on-distant-minio](bugs/s3-servers/creation-misses-deadline-on-distant-minio.md) |
| MinIO is over 200 ms away | `node_that_is_cut_off_from_a_busy_committer_commits_in_time_with_a_round_trip_of_150_ms` | [cut-off-node-misses-deadline-on-distant-store](bugs/commits/cut-off-node-misses-deadline-on-distant-store.md) |
| The store answers slowly | `write_whose_commit_hangs_fails_at_its_deadline_on_a_slow_store` | [hung-commit-passes-as-slow-store](bugs/commits/hung-commit-passes-as-slow-store.md) |
| A store is so short of capacity | `creation_and_drop_end_within_the_deadline_on_a_congested_store` | [creation-times-out-on-a-congested-store](bugs/commits/creation-times-out-on-a-congested-store.md) |
| MinIO is short of CPU | `sender_commits_in_time_without_its_committer_if_a_put_takes_a_second` | [slow-puts-fail-writes-in-place-of-refusing-them](bugs/s3-servers/slow-puts-fail-writes-in-place-of-refusing-them.md) |
| Several paused nodes resume at once | None: it depends on MinIO's CPU time, and the cause was not found | [resumed-nodes-overload-minio](bugs/s3-servers/resumed-nodes-overload-minio.md) |
| One of several MinIO servers stops | `table_takes_commits_after_a_server_is_killed_during_a_probe` | [killed-minio-server-blocks-writes](bugs/s3-servers/killed-minio-server-blocks-writes.md) |
| A MinIO server has just restarted | None: without the object, the right result is an error too | [calls-fail-while-minio-drives-are-offline](bugs/s3-servers/calls-fail-while-minio-drives-are-offline.md) |
| A large request's body arrives slowly | `large_write_with_a_slow_body_ends_within_one_deadline` | [large-write-with-slow-body-exceeds-deadline](bugs/maintenance/large-write-with-slow-body-exceeds-deadline.md) |
| You change the attributes | `append_succeeds_beside_a_change_of_attributes_after_a_removal` | [attribute-change-fails-concurrent-writes](bugs/filters/attribute-change-fails-concurrent-writes.md) |
| A table with thousands of commits was dropped | `first_keyed_commit_after_the_collection_of_a_long_table_ends_within_one_call` | [collected-table-delays-first-keyed-write](bugs/commits/collected-table-delays-first-keyed-write.md) |
| A backup's destination stalls | `backup_whose_uploads_stall_releases_its_memory_for_each_large_request` | [long-stall-of-uploads-delays-large-appends](bugs/backup/long-stall-of-uploads-delays-large-appends.md) |
| A replacement arrives while a large update | `compaction_does_not_wait_for_the_rebuild_of_a_large_update`, `compaction_commits_while_updates_and_folds_keep_committing` | [replacement-beside-updates-takes-over-3-s](bugs/replacing-files/replacement-beside-updates-takes-over-3-s.md) |
| A replacement has millions of rows | None: the symptom is CPU time | [large-replacement-exceeds-client-timeout](bugs/replacing-files/large-replacement-exceeds-client-timeout.md) |
| Many listings of snapshots | `many_long_listings_do_not_block_the_listing_of_another_table` | [many-listings-delay-listing-of-other-table](bugs/maintenance/many-listings-delay-listing-of-other-table.md) |

## Refusals of valid use

| The row begins with | Expected failure | Journal |
| --- | --- | --- |
| A replacement fills in null vectors | `test_null_vector_can_be_filled_after_an_expired_delete_of_other_ids`, `test_row_added_after_its_delete_can_be_filled_beside_older_rows` | [filled-row-is-refused-after-log-window](bugs/replacing-files/filled-row-is-refused-after-log-window.md), [filled-null-vector-is-refused-for-earlier-delete](bugs/replacing-files/filled-null-vector-is-refused-for-earlier-delete.md) |
| A file with null vectors is rewritten in place | `test_file_of_an_earlier_release_can_be_rewritten_in_place_after_an_expired_delete` | [in-place-rewrite-with-unknown-skipped-ids-is-refused](bugs/replacing-files/in-place-rewrite-with-unknown-skipped-ids-is-refused.md) |
| A lost or overwritten file is replaced | `test_export_of_a_lost_file_keeps_a_deleted_row_deleted` | [export-of-unindexed-lost-file-is-refused](bugs/replacing-files/export-of-unindexed-lost-file-is-refused.md) |
| A compaction changes the kind of a value | `test_compaction_that_stores_a_duration_as_an_integer_is_accepted` | [compaction-that-changes-kind-of-value-is-refused](bugs/replacing-files/compaction-that-changes-kind-of-value-is-refused.md) |
| `add-files DIRECTORY --remove` runs beside the old files | `test_compaction_beside_its_input_may_drop_a_pandas_index`, `directory_replacement_may_change_a_vector_beside_its_input` | [directory-compaction-with-converted-columns-is-refused](bugs/replacing-files/directory-compaction-with-converted-columns-is-refused.md) |
| A file of a million rows is rewritten in place | `filter_of_a_million_ids_matches_no_large_delete_of_other_ids` | [small-node-cannot-replace-rewritten-file-during-deletes](bugs/replacing-files/small-node-cannot-replace-rewritten-file-during-deletes.md) |
| A registered file has null vectors | `test_purge_omits_a_compacted_file_whose_skipped_row_was_added_after_its_delete` | [purge-lists-copy-without-deleted-row](bugs/purge/purge-lists-copy-without-deleted-row.md) |
| `ingest` loads a file whose first 256 KiB | `test_ingest_loads_a_partition_that_begins_like_an_unfinished_load` | [ingest-refuses-partition-that-begins-like-a-running-load](bugs/loads/ingest-refuses-partition-that-begins-like-a-running-load.md) |
| Python repeats a keyed write on a smaller node | `test_write_is_repeated_on_a_node_of_another_size` | [keyed-repeat-is-refused-on-smaller-node](bugs/python/keyed-repeat-is-refused-on-smaller-node.md) |
| A node of an earlier release has run on a backup | `backup_of_version_2_on_which_an_earlier_node_has_run_is_not_activated_automatically` | [old-backup-on-which-a-node-has-run-is-upgraded](bugs/backup/old-backup-on-which-a-node-has-run-is-upgraded.md) |
| Too few of MinIO's drives hold a backup's copy | `backup_replaces_its_unreadable_copy_on_a_store_without_content_etags` | [partial-encrypted-copy-blocks-backups](bugs/backup/partial-encrypted-copy-blocks-backups.md) |
| An Iceberg table is rolled back | `test_rollback_is_synced_after_its_snapshot_and_metadata_files_are_deleted` | [rollback-refused-after-expiry](bugs/lake-tables/rollback-refused-after-expiry.md) |
| `--replace-source` runs while | `test_commit_that_was_in_progress_at_a_replacement_is_synced` | [replacement-abandons-commit-in-progress](bugs/lake-tables/replacement-abandons-commit-in-progress.md) |
| A column has had values of two kinds | `test_scan_type_recovers_after_a_value_is_corrected`. Periods have none: no Arrow type holds two frequencies | [column-stays-json-text-after-correction](bugs/values/column-stays-json-text-after-correction.md) |
| A node of an earlier release was killed | `first_node_takes_writes_an_hour_after_an_earlier_node_was_killed` | [killed-earlier-node-delays-first-writes](bugs/upgrade/killed-earlier-node-delays-first-writes.md) |
| Files from 6ef9239c or earlier disagree | `test_scan_of_earlier_files_returns_the_values_of_both_types` | [scan-of-earlier-files-fails-on-later-page](bugs/values/scan-of-earlier-files-fails-on-later-page.md) |
