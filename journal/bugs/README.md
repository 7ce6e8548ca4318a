# Bugs by area

`generate_index.py` writes this page. An open bug says so in its title.

## aliases

- [A table and an alias could share a name in a copied store](aliases/alias-and-table-share-a-name-in-a-copy.md)
- [Concurrent calls left an alias of a dropped table, or one that a table hid](aliases/alias-and-table-share-a-name.md)
- [A limited token took an alias from a foreign table](aliases/alias-change-escapes-token-scope.md)
- [A client's keyed repeat committed into the table of a later alias](aliases/client-repeat-commits-into-alias-table.md)
- [A drop with `Vlake-Table-Uuid` dropped a later table of that name](aliases/drop-with-uuid-drops-later-table.md)
- [The repeat of a keyed append committed into the table of a later alias](aliases/keyed-repeat-commits-into-alias-table.md)
- [Python answered a read of the new table's snapshot from the alias's old table](aliases/python-snapshot-reads-old-table.md)
- [A new node cannot replay the log of aliases](aliases/replay-rejects-a-committed-reservation.md)
- [A restored table took over the alias of its name](aliases/restored-table-takes-over-alias.md)
- [A retry, a later page or a later part reached another table](aliases/retry-reaches-another-table.md)
- [Python read a dropped table's snapshot from the alias that had taken its name](aliases/snapshot-of-dropped-table-reads-alias.md)

## backup

- [`activate` succeeded after its sync had reported lost data](backup/activation-ignores-failed-sync.md)
- [A backup after the loss of a tombstone chunk made the earlier copy unreadable](backup/backup-after-lost-tombstone-chunk-destroys-copy.md)
- [A backup changed a table that had been activated in its destination](backup/backup-changes-activated-table.md)
- [A backup copied a damaged file, and no later one corrected it](backup/backup-copies-damaged-file-and-keeps-it.md)
- [A backup succeeded although the copy lacked a data file](backup/backup-does-not-replace-missing-file.md)
- [A backup across a drop replaced the earlier backup by the new table](backup/backup-during-drop-replaces-earlier-backup.md)
- [No backup was possible for a retention period after a repair](backup/backup-fails-after-documented-repair.md)
- [A backup's location kept the files of a dropped table](backup/backup-keeps-files-of-dropped-table.md)
- [A backup succeeded with another file at a registered path](backup/backup-keeps-other-file-of-same-size.md)
- [After a restore, backups to the same location kept purged rows](backup/backup-keeps-purged-rows-of-lost-history.md)
- [A backup omitted files of its retained snapshots](backup/backup-lacks-files-of-retained-snapshots.md)
- [A slow backup of a busy table never ended](backup/backup-of-busy-table-never-ends.md)
- [`verify` of a backup missed a damaged file index of an earlier snapshot](backup/backup-verify-misses-earlier-file-index.md)
- [A backup without its last log entry passed `verify`](backup/backup-without-last-entry-passes-verify.md)
- [A backup without an optional index object needed `activate --force`](backup/backup-without-optional-object-needs-force.md)
- [A backup could write into a source or into the store](backup/backup-writes-into-source.md)
- [A backup wrote to a foreign file that half of MinIO's drives hold](backup/backup-writes-partial-foreign-file.md)
- [Every backup left out the cell map, and could not be activated](backup/cell-map-was-left-out-of-backups.md)
- [A power loss destroyed an activated copy or a backup, and brought back purged rows](backup/copied-files-are-not-synced.md)
- [A table that was copied during a rebuild lost rows, and returned rows of its original](backup/copy-during-rebuild-uses-tasks-of-original.md)
- [A store that was copied back over its original counted as active (fixed)](backup/copy-over-its-original-counts-as-active.md)
- [`verify` passed on a backup whose record was damaged](backup/damaged-backup-record-passes-verify.md)
- [A distant backup makes a hung store look slow](backup/distant-backup-hides-a-hung-store.md)
- [A failed creation activated a later copy of its name](backup/failed-creation-activates-later-copy.md)
- [Backups to a disk that hangs stopped the node](backup/hung-destination-blocks-node.md)
- [An interrupted backup made the earlier one unreadable](backup/interrupted-backup-destroys-earlier-backup.md)
- [The interrupted first backup of a recreated table could not be completed](backup/interrupted-backup-of-recreated-table-cannot-resume.md)
- [A late put of the write token made an activated table read-only again](backup/late-put-of-write-token-deactivates-table.md)
- [A long stall of a backup's uploads delays the largest appends (open)](backup/long-stall-of-uploads-delays-large-appends.md)
- [A lost old log entry failed every backup](backup/lost-old-log-entry-fails-every-backup.md)
- [A lost checkpoint root, id run or file index failed every backup](backup/lost-recomputable-object-fails-every-backup.md)
- [A backup of 081f52b on which an earlier node has run is upgraded (open)](backup/old-backup-on-which-a-node-has-run-is-upgraded.md)
- [A partial copy of a registered file blocked later backups](backup/partial-copy-blocks-backups.md)
- [A partial copy of a table of registered files took writes](backup/partial-copy-of-registered-files-takes-writes.md)
- [A partial copy that has its activation took commits; one of an earlier release still can (open)](backup/partial-copy-with-its-activation-takes-commits.md)
- [A partial copy of a registered file blocks backups to an encrypted bucket (open)](backup/partial-encrypted-copy-blocks-backups.md)
- [A paused backup deleted the files of a table that was created in its location meanwhile](backup/paused-backup-deletes-recreated-table.md)
- [A paused backup reported losses of an intact table](backup/paused-backup-reports-false-losses.md)
- [A paused backup wrote purged rows back into the activated copy](backup/paused-backup-restores-purged-rows.md)
- [A query node's calibration ended the searches of older nodes, and blocked backups](backup/periodic-calibration-commits-to-standby-table.md)
- [A refused backup corrupted the restored table](backup/refused-backup-corrupts-restored-table.md)
- [A repeated backup overwrote a foreign file in the destination](backup/repeated-backup-overwrites-foreign-file.md)
- [The repeat of an interrupted backup to MinIO reported a data loss](backup/repeated-backup-reports-false-data-loss.md)
- [A lagging replica, and a table that a copy overwrites, take writes (open)](backup/replica-or-overwritten-table-takes-writes.md)
- [The restore of a dropped table reported success and restored nothing](backup/restore-of-dropped-table-reports-success.md)
- [Writes after a restore under a running node were lost](backup/restore-under-running-node-loses-later-writes.md)
- [A table that had lost a tombstone chunk became unreadable at its next checkpoint](backup/restored-copy-fails-after-next-checkpoint.md)
- [A restored Iceberg table was ignored](backup/restored-iceberg-table-is-ignored.md)
- [A restored backup of 0.1.0 refused writes after every start](backup/restored-table-refuses-writes-after-every-start.md)
- [A running node broke the restore of an interrupted backup](backup/running-node-discards-bundles-of-copied-backup.md)
- [A stale backup lease stopped garbage collection](backup/stale-backup-lease-stops-garbage-collection.md)
- [A stale lease in a backup kept purged rows there](backup/stale-lease-in-backup-keeps-purged-rows.md)
- [A backup destination that stopped answering blocked the appends to all tables](backup/stalled-backup-blocks-appends.md)
- [A backup to a distant MinIO failed while a standby answered searches](backup/standby-makes-backup-to-distant-minio-fail.md)
- [An index node committed to a table that was still being copied into its store](backup/table-copy-into-running-store-is-damaged.md)
- [A copy of a table under another name deleted the original's files](backup/table-copy-under-other-name-deletes-live-files.md)
- [An unreadable object that the head does not need failed every backup](backup/unneeded-object-blocks-backup.md)
- [`verify` could not restore a file chunk that 081f52b wrote](backup/verify-cannot-restore-file-chunk-of-081f52b.md)
- [`verify` on a query node committed to a backup of 081f52b](backup/verify-commits-to-backup-of-081f52b.md)
- [`verify` committed to a backup whose record was damaged](backup/verify-commits-to-backup-with-damaged-record.md)

## commits

- [An abandoned bulk write becomes visible without an index (open)](commits/abandoned-write-is-released-without-index.md)
- [Appends got 429 until a rebuild ended](commits/appends-refused-while-table-grows.md)
- [A delayed attempt can commit after its keyed repeat was refused (open)](commits/attempt-commits-after-its-repeat-was-refused.md)
- [A write on an outdated head was acknowledged with the receipt of a dropped table (fixed)](commits/cached-head-acknowledges-write-to-dropped-table.md)
- [Some calls had no deadline](commits/calls-have-no-deadline.md)
- [Two kinds of commit had no time left for a direct attempt](commits/calls-miss-deadline-behind-slow-committer.md)
- [Cold searches with `k` = 1,000 exceed 3 s (not reproduced)](commits/cold-search-with-large-k-exceeds-deadline.md)
- [A collected table delays the first keyed write to its name (open)](commits/collected-table-delays-first-keyed-write.md)
- [Concurrent counts outlasted the inactivity timeout (open)](commits/concurrent-counts-outlast-inactivity-timeout.md)
- [Counts never succeed on a store with slow cold objects](commits/counts-never-learn-that-cold-objects-are-slow.md)
- [Creations of an existing table blocked its appends](commits/creation-of-existing-table-blocks-appends.md)
- [Creations and drops get 503 on a congested store (open)](commits/creation-times-out-on-a-congested-store.md)
- [A cut-off node misses its deadline on a distant store (open)](commits/cut-off-node-misses-deadline-on-distant-store.md)
- [A node that was cut off starved behind a busy committer (open again on a distant MinIO)](commits/cut-off-node-starves-behind-busy-committer.md)
- [Deleted neighbors bypassed the classification of a search (fixed)](commits/deleted-neighbors-bypass-classification.md)
- [Writers that are far from the store and have no peer links miss their deadline (open)](commits/distant-cut-off-writers-miss-deadline.md)
- [An S3 key with `//` gave `data_loss` for an intact table](commits/double-slash-in-s3-key-gives-data-loss.md)
- [A drop starved behind a busy committer](commits/drop-starves-behind-busy-committer.md)
- [Keyed writes to a recreated table got 503 while the node read the dropped ones](commits/dropped-table-blocks-keyed-writes.md)
- [A delete that got 503 hid a later row](commits/failed-delete-hides-later-row.md)
- [The first search after another node's append omitted the row that equals the query](commits/first-search-after-append-differs.md)
- [A flush without an index node blocked appends](commits/flush-without-index-node-blocks-appends.md)
- [A hung commit or load passes as a slow store (open)](commits/hung-commit-passes-as-slow-store.md)
- [The repeat of a committed write got 429](commits/keyed-repeat-gets-429-beside-burst.md)
- [Keyed repeats did not get their first answer](commits/keyed-repeat-gets-another-answer.md)
- [The repeat of a keyed write committed into the next table of that name](commits/keyed-write-commits-again-after-drop.md)
- [On MinIO, one late request failed the creation of a table](commits/late-name-record-fails-creation.md)
- [A late request of a killed `ingest --upsert` overwrote a later load (partly open)](commits/late-upsert-batch-overwrites-later-load.md)
- [The list of tables had dropped ones while reads failed (open)](commits/list-returns-dropped-tables.md)
- [A new node could not notice the loss of the newest log entries for 216 s](commits/lost-newest-entries-are-undetectable.md)
- [A committer paused for its competitors past a write's deadline](commits/pause-for-competitors-misses-deadline.md)
- [A write on a paused node committed to a later table of its name](commits/paused-write-commits-to-recreated-table.md)
- [A pending append took effect after an upsert, but its row was ordered before it](commits/pending-append-precedes-earlier-upsert.md)
- [The new rows of a pending replacement were ordered before an upsert that they survived](commits/pending-replacement-precedes-earlier-upsert.md)
- [A pending upsert that got 503 overwrote later acknowledged writes](commits/pending-upsert-commits-after-503.md)
- [A posted write overtook the release of an abandoned one (fixed)](commits/posted-write-overtakes-a-release.md)
- [A registration succeeded after its `fsync` had failed](commits/registration-ignores-failed-fsync.md)
- [A backup or sync that outlasted `--timeout-seconds` reported that it did nothing](commits/repeated-call-reports-no-work.md)
- [A repeat with `defer=true` returned a snapshot without its rows](commits/repeated-key-returns-snapshot-without-its-rows.md)
- [A resumed keyed `ingest --upsert` sets no new fence](commits/resumed-upsert-sets-no-fence.md)
- [On a slow MinIO, probes starved the commit of a writer that was cut off](commits/slow-probes-starve-cut-off-writer.md)
- [An update whose body arrived slowly changed a later table of that name](commits/slow-update-changes-recreated-table.md)
- [Slow writers delayed the rounds of healthy ones past their deadline (fixed)](commits/slow-writers-delay-helping.md)
- [A small append got 429 beside a burst](commits/small-append-gets-429-beside-burst.md)
- [A small chunked append reserved the largest body size](commits/small-chunked-append-waits-for-large-upload.md)
- [Tombstones of small tables blocked all deletes for good](commits/small-tables-block-deletes-for-good.md)
- [A file that was registered from a source directory was not synced](commits/source-file-is-lost-at-power-loss.md)
- [Searches get 429 on a store that has become slower](commits/spaced-probes-fail-searches-on-a-slower-store.md)
- [A write of a standalone node releases another node's pending write (open)](commits/standalone-write-releases-pending-write.md)
- [A power loss undid the rename of a directory under an acknowledged replacement](commits/swapped-directory-is-lost-at-power-loss.md)
- [`ingest --upsert` waits for the rebuild of another load](commits/upsert-waits-for-deferred-load.md)
- [A commit spent its whole deadline waiting for other nodes](commits/wait-for-winner-misses-deadline.md)
- [A write behind a stalled commit got 429 although the index was idle](commits/write-behind-stalled-commit-is-refused.md)
- [A write that got 400 committed later](commits/write-refused-with-400-commits-later.md)
- [Writes failed when the committer lost the store](commits/writes-fail-when-committer-loses-store.md)
- [Writes failed when the links of many nodes were cut](commits/writes-fail-when-links-of-many-nodes-are-cut.md)
- [Appends get 503 when a busy committer's incoming calls are cut (seen once)](commits/writes-get-503-when-busy-committer-is-cut-off.md)
- [Writes on healthy nodes miss their deadline on a lossy network (open)](commits/writes-miss-deadline-on-lossy-network.md)

## filters

- [A change of the attributes gives concurrent writes 503 (open)](filters/attribute-change-fails-concurrent-writes.md)
- [A reader took the attributes of an earlier file with the same path](filters/attribute-reader-confuses-files-with-one-path.md)
- [A batch on rows with many short attributes read the data files](filters/batch-with-many-attributes-reads-data-files.md)
- [A date literal with a time or an offset selected another day than DuckDB](filters/date-filter-selects-another-day.md)
- [A `--` comment hid the text after a carriage return](filters/filter-comment-ignores-carriage-return.md)
- [A filter comment that started with `/*!` was executed](filters/filter-comment-is-executed.md)
- [A fraction without a leading zero was rounded](filters/filter-fraction-without-leading-zero-is-rounded.md)
- [A filter on a new attribute was refused until a rebuild](filters/filter-refused-until-rebuild.md)
- [`contains_tokens` without a word matched, and so deleted, all rows](filters/filter-without-a-word-matches-all-rows.md)
- [A float attribute kept 32 bits after its column had got 64](filters/float-attribute-stays-narrow.md)
- [A `float32` attribute matched other values, and returned a changed one](filters/float32-attribute-matches-other-values.md)
- [`vlake get` failed for ids with many rows](filters/get-command-fails-for-ids-with-many-rows.md)
- [A lookup got 413 for ids with one live row each](filters/get-refused-after-repeated-upserts.md)
- [Two different 64-bit literals were equal in a filter](filters/integer-literals-compare-as-floats.md)
- [Attribute columns of rows with long values are read from the data files (open)](filters/long-attribute-columns-read-data-files.md)
- [A partition attribute kept the wrong type of format version 2 after an empty version](filters/partition-attribute-keeps-wrong-type-after-empty-version.md)
- [The partitions `01234` and `1234` became one integer](filters/partition-attribute-loses-leading-zeros.md)
- [Filters on a pending attribute got other searches refused](filters/pending-filter-blocks-other-searches.md)
- [Filters on a pending attribute get 429 although permits are free (open)](filters/pending-filters-leave-permits-unused.md)
- [A file that had left the table blocked an attribute](filters/removed-file-blocks-attribute.md)
- [Text filters folded case and split words wrongly](filters/text-filters-fold-case-and-split-words-wrongly.md)

## lake-tables

- [`add-files` registered the deleted rows of an Iceberg table](lake-tables/add-files-registers-hadoop-iceberg-table.md)
- [`add-files` registered the old files of an Iceberg table that keeps them outside its directory](lake-tables/add-files-registers-iceberg-data-path.md)
- [`add-files` registers a file that a lake table has imported, with its deleted rows (open)](lake-tables/add-files-registers-imported-file.md)
- [A field that was added to a struct was missing in older rows](lake-tables/added-struct-field-is-missing.md)
- [A source whose vector column was added later could not be synced](lake-tables/added-vector-column-blocks-sync.md)
- [`columns` `["*"]` failed on an Iceberg table with an escaped name](lake-tables/all-columns-fail-on-escaped-name.md)
- [After one replacement, an Iceberg table that fell behind a cleanup never synced again](lake-tables/appends-refused-long-after-replacement.md)
- [On Azure, one blob with `//` in its name failed the listing of its directory](lake-tables/azure-listing-fails-at-unrelated-blob.md)
- [An Iceberg column that was renamed to `value` was null in older files](lake-tables/column-renamed-to-value-is-null.md)
- [A column had no type after a sync of an empty source](lake-tables/column-type-is-lost-after-empty-version.md)
- [A column had no type after all files of a source were rewritten](lake-tables/column-type-is-lost-after-rewrite.md)
- [A compaction that renamed a column returned the replaced row](lake-tables/compaction-with-renamed-column-returns-replaced-row.md)
- [A deep Parquet schema in a lake table aborted the node](lake-tables/deep-parquet-schema-aborts-node.md)
- [An invalid row that the source had deleted blocked every later sync](lake-tables/deleted-invalid-row-blocks-sync.md)
- [After an interrupted cleanup of the Delta log, every sync reported no change](lake-tables/delta-log-gap-stops-sync-silently.md)
- [Partition columns lost their types](lake-tables/delta-partition-columns-lose-their-types.md)
- [A Delta table that was created again within a second was never noticed](lake-tables/delta-table-recreated-on-s3-is-missed.md)
- [A running sync attached a detached table again](lake-tables/detached-table-loses-acknowledged-delete.md)
- [A new Iceberg column returned the values of a dropped one](lake-tables/dropped-column-values-return.md)
- [An empty `key_metadata` counted as encryption](lake-tables/empty-key-metadata.md)
- [An equality delete of another partition blocked an Iceberg sync](lake-tables/equality-delete-of-other-partition.md)
- [Imported files lacked the escaped name of an Iceberg column with a vowel sign](lake-tables/escaped-alias-differs-outside-ascii.md)
- [The escaped name of an Iceberg column was null for imported files](lake-tables/escaped-alias-is-null-for-imported-file.md)
- [Expired credentials skipped the check for a lake table](lake-tables/expired-credentials-skip-table-check.md)
- [A following table kept a row that was appended during its first sync](lake-tables/first-sync-keeps-concurrent-append.md)
- [A first sync of over 100,000 files hid rows that the table and the source both had](lake-tables/first-sync-shows-partial-version.md)
- [A follower exited at one cut response of a REST catalog](lake-tables/follower-exits-at-cut-response.md)
- [A follower exited when a cleanup of the log ran during its listing](lake-tables/follower-exits-during-delta-log-cleanup.md)
- [A follower exited while its source was being created again](lake-tables/follower-exits-while-source-is-absent.md)
- [`--follow` exited if an outage came before its first answer](lake-tables/follower-exits-while-unreachable.md)
- [The command line never gave up on a paused node](lake-tables/follower-hangs-on-paused-node.md)
- [A follower reported nothing when a Delta table was created again](lake-tables/follower-omits-recreated-delta-table.md)
- [Valid compressed Iceberg metadata was refused as truncated](lake-tables/gzip-metadata-is-truncated.md)
- [An Iceberg column such as `content-type` was null](lake-tables/iceberg-column-with-hyphen-is-null.md)
- [An Iceberg file that was committed twice left the table with one of its commits](lake-tables/iceberg-file-committed-twice-is-lost.md)
- [An Iceberg column with a Hindi or Thai name was refused as renamed](lake-tables/iceberg-hindi-column-name-blocks-sync.md)
- [An Iceberg table with the partition column `größe` could not be synced](lake-tables/iceberg-non-ascii-partition-name-blocks-sync.md)
- [An Iceberg table that is renamed back is refused as stale](lake-tables/iceberg-table-renamed-back-is-refused.md)
- [An identity partition on an Iceberg UUID column could not be synced](lake-tables/iceberg-uuid-partition-blocks-sync.md)
- [An Iceberg table of format version 1 could not be synced after a partition field was removed](lake-tables/iceberg-v1-dropped-partition-blocks-sync.md)
- [`ignore_older` ignored a switch to another Iceberg table](lake-tables/ignore-older-ignores-other-iceberg-table.md)
- [An annotation that does not apply to its physical type refused a Parquet file](lake-tables/inapplicable-annotation-refuses-file.md)
- [An abandoned sync undoes a later sync that changed nothing](lake-tables/interrupted-sync-commits-after-unchanged-sync.md)
- [An Iceberg table with tens of thousands of snapshots got 413](lake-tables/large-iceberg-metadata-gets-413.md)
- [A late answer of the catalog undid a rollback](lake-tables/late-catalog-answer-returns-deleted-row.md)
- [A late attempt of a detachment undid a later sync](lake-tables/late-detach-ends-later-sync.md)
- [A late attempt of a sync undid a later sync](lake-tables/late-sync-by-file-returns-deleted-row.md)
- [After an Iceberg table had moved, deleted rows stayed and others appeared twice](lake-tables/moved-iceberg-table-keeps-deleted-rows.md)
- [An old `v1.metadata.json` hid the version hint of an Iceberg table](lake-tables/numbered-metadata-file-hides-version-hint.md)
- [Appends by ClickHouse to a table of format version 1 got `stale_metadata`](lake-tables/numbered-metadata-without-log-is-refused.md)
- [An old version hint hid a newer `vN.metadata.json`](lake-tables/old-version-hint-hides-numbered-metadata-file.md)
- [A column kept its old type after the source was overwritten](lake-tables/overwritten-column-keeps-old-type.md)
- [A column that changed between string and binary returned other values (open)](lake-tables/promoted-binary-column-returns-hexadecimal.md)
- [An Iceberg `float` that was promoted to `double` returned another value](lake-tables/promoted-float-returns-other-value.md)
- [An Iceberg source that was created again during a delayed sync was refused](lake-tables/recreated-source-is-refused-after-node-restart.md)
- [A recursive Avro record aborted the node](lake-tables/recursive-avro-record-aborts-node.md)
- [Two renamings over imported Iceberg files were neither refused nor applied](lake-tables/rename-over-imported-files-is-missed.md)
- [A sync whose response is lost can apply its source twice](lake-tables/repeated-sync-applies-source-twice.md)
- [A catalog object with the content of another one returned deleted rows; one of an earlier release still can (open)](lake-tables/replaced-deletion-vectors-return-deleted-rows.md)
- [`--replace-source` abandons a commit that is in progress (open)](lake-tables/replacement-abandons-commit-in-progress.md)
- [`--replace-source` abandoned the commits of a live Iceberg table](lake-tables/replacement-abandons-live-commits.md)
- [A replacement that outlasted the retention reported a data loss](lake-tables/replacement-reports-collected-deletion-vectors.md)
- [A plain sync accepted a Delta log that was restored from a backup](lake-tables/restored-delta-log-is-synced.md)
- [A file that was written again with the same size kept its old vectors](lake-tables/rewritten-source-file-keeps-old-vectors.md)
- [An Iceberg rollback is refused after an expiry and a cleanup of metadata files (open)](lake-tables/rollback-refused-after-expiry.md)
- [An Iceberg rollback was refused after a cleanup of metadata files](lake-tables/rollback-refused-after-metadata-cleanup.md)
- [Updates and Arrow scans lost the types of columns](lake-tables/row-calls-lose-column-types.md)
- [A second follower exited at a valid version](lake-tables/second-follower-is-refused.md)
- [A staged Iceberg table is refused after another swap](lake-tables/second-staged-iceberg-table-is-refused.md)
- [A stale response keeps a table on the dropped source if the client's clock is behind](lake-tables/slow-client-clock-keeps-dropped-source.md)
- [A staged Iceberg table is refused as stale](lake-tables/staged-iceberg-table-is-refused.md)
- [A stale replica of an Iceberg catalog brought deleted rows back](lake-tables/stale-catalog-replica-returns-deleted-row.md)
- [A stale replica of an Iceberg catalog brought a dropped table back](lake-tables/stale-catalog-replica-returns-dropped-table.md)
- [A stale response brought a dropped Iceberg table back after a swap back](lake-tables/stale-response-after-swap-back-returns-dropped-table.md)
- [One stale response of a catalog kept a follower on a dropped table](lake-tables/stale-response-keeps-follower-on-dropped-table.md)
- [One stale response for an unseen Iceberg table kept a follower on it](lake-tables/stale-response-of-unseen-table-blocks-follower.md)
- [Without a replacement, a stale catalog replica restores abandoned Iceberg commits that no sync has seen (open)](lake-tables/stale-response-restores-unseen-commits.md)
- [A stale response brought back an Iceberg table that a sync had replaced](lake-tables/stale-response-returns-replaced-table.md)
- [A stale response undoes the swap of a table that was synced under its staging name](lake-tables/stale-response-undoes-swap-of-tried-table.md)
- [After a sync by metadata file, one stale response brought the dropped source back](lake-tables/stale-response-undoes-sync-by-file.md)
- [A source that stalls during a registration blocks large appends](lake-tables/stalled-source-blocks-appends.md)
- [A stored column overrode a lake table's partition value](lake-tables/stored-column-overrides-partition-value.md)
- [A sync filled the table that was created again meanwhile](lake-tables/sync-commits-into-recreated-table.md)
- [An unrelated `metadata/*.metadata.json` above the store blocked `add-files`](lake-tables/unrelated-metadata-file-blocks-add-files.md)
- [A version hint that names a removed file failed the sync](lake-tables/version-hint-of-removed-file-fails-sync.md)
- [A version hint with an absolute path was ignored beside an older `vN.metadata.json`](lake-tables/version-hint-with-path-is-ignored.md)
- [1,000 files of a wide Iceberg table got 413](lake-tables/wide-iceberg-table-gets-413.md)

## loads

- [The advised conversion of an export rounded large ids](loads/advised-conversion-rounds-ids.md)
- [A delete from concatenated ids files missed a row](loads/concatenated-ids-files-miss-delete.md)
- [Concatenated Parquet files were accepted with the rows of one](loads/concatenated-parquet-files-lose-rows.md)
- [Two runs of `ingest` that started together both committed all rows](loads/concurrent-ingests-repeat-rows.md)
- [A dry run released deferred writes](loads/dry-run-releases-deferred-rows.md)
- [An ids file that started with `PARE` was taken for Parquet](loads/ids-file-refused-for-first-id.md)
- [An `ingest` that started while the same one was committing added all rows again](loads/ingest-beside-finishing-one-repeats-rows.md)
- [A rerun of `ingest` beside a resumption with the key committed each row twice](loads/ingest-beside-keyed-resumption-repeats-rows.md)
- [`ingest` committed a part of an invalid input](loads/ingest-commits-part-of-invalid-input.md)
- [`ingest` asked for a retry without its key](loads/ingest-exit-3-without-key-duplicates-rows.md)
- [An `ingest` that was killed during its last call repeated its rows on another machine](loads/ingest-killed-in-finish-repeats-rows.md)
- [`ingest` numbered a `.npy` file over the ids of another file](loads/ingest-numbers-npy-over-ids-of-same-command.md)
- [`ingest` refuses a partition whose file begins like that of a running load (open)](loads/ingest-refuses-partition-that-begins-like-a-running-load.md)
- [`ingest` can reorder the rows that have one id](loads/ingest-reorders-rows-with-one-id.md)
- [The unchanged rerun of `ingest` was refused after it had inferred a type](loads/ingest-rerun-refused-after-type-inference.md)
- [The rerun of a killed `ingest` duplicated rows if a file had arrived](loads/ingest-rerun-with-new-file-duplicates-rows.md)
- [After a power loss of the client, a repeated `ingest` reported rows that it had not added](loads/ingest-state-is-lost-at-power-loss.md)
- [The rerun of an interrupted `ingest` duplicated rows](loads/interrupted-ingest-duplicates-rows.md)
- [A JSON integer of 2^127 or more lost its digits](loads/json-long-integer-is-rounded.md)
- [A keyed rerun of `ingest` duplicated rows if its input had changed](loads/keyed-ingest-rerun-duplicates-rows.md)
- [A keyed `.npy` append with one more file reused the ids of other rows](loads/keyed-npy-append-reuses-ids.md)
- [A keyed `ingest` of a `.npy` file could not be repeated](loads/keyed-npy-ingest-cannot-repeat.md)
- [A keyed `ingest --upsert` of a `.npy` file cannot be repeated](loads/keyed-npy-upsert-cannot-repeat.md)
- [Default ids of a keyed upsert overwrote other rows](loads/keyed-npy-upsert-overwrites-rows.md)
- [A late request of a stopped `ingest` duplicated rows](loads/late-ingest-request-duplicates-rows.md)
- [A late request of a stopped `ingest` duplicated the rows of `--upsert`](loads/late-ingest-request-duplicates-upserted-rows.md)
- [`add_files` of a directory registered a file that another job had compacted meanwhile](loads/listed-file-is-registered-after-its-compaction.md)
- [A load continued in a recreated table](loads/load-continues-in-recreated-table.md)
- [A stopped load did not expire on a quiet table (open)](loads/load-does-not-expire-on-quiet-table.md)
- [A long key stopped `ingest` halfway](loads/long-key-stops-ingest-halfway.md)
- [A long idempotency key stopped a Python write after its first part](loads/long-key-stops-split-append.md)
- [`ingest` numbered a `.npy` file from 0 beside pending rows](loads/npy-ingest-reuses-ids-of-pending-rows.md)
- [`ingest` refused another partition whose file had the same first row](loads/partition-with-equal-first-row-is-refused.md)
- [A load's parts became visible out of order](loads/parts-become-visible-out-of-order.md)
- [A pending batch of a stopped `ingest` duplicated the rows of `--upsert`](loads/pending-ingest-batch-duplicates-upserted-rows.md)
- [A rerun of `ingest` repeated rows if a partition column or a generated id differed](loads/rerun-with-other-partitions-repeats-rows.md)
- [A resumed `.npy` load reused the ids of other rows](loads/resumed-npy-load-reuses-ids.md)
- [A resumed `ingest` of a pipe lost and duplicated rows](loads/resumed-piped-ingest-loses-rows.md)
- [The rerun of a stopped `ingest --upsert` left duplicate ids](loads/resumed-upsert-keeps-appended-rows.md)
- [A revoked key blocked each rerun of `ingest`](loads/revoked-key-blocks-ingest.md)
- [The second rerun of a stopped upsert restored a deleted row](loads/second-rerun-of-upsert-restores-deleted-row.md)
- [A slow body held the memory of its declared size](loads/slow-body-holds-upload-budget.md)
- [A write whose body was in transit during a drop committed to the new table](loads/slow-upload-commits-to-recreated-table.md)
- [The rerun of a stopped `ingest --upsert` restored deleted rows](loads/stopped-upsert-restores-deleted-rows.md)

## maintenance

- [A build omitted the cell map without a message](maintenance/build-omits-cell-map-without-a-message.md)
- [Bulk appends that waited for a rebuild kept their body memory](maintenance/bulk-appends-block-writes-during-rebuild.md)
- [A table whose first log entry was damaged or lost could not be dropped](maintenance/damaged-first-entry-blocks-drop.md)
- [A damaged first log entry failed every call, long after a checkpoint](maintenance/damaged-first-entry-blocks-table.md)
- [Checkpoints reused a tombstone chunk whose content was damaged](maintenance/damaged-tombstone-chunk-is-reused.md)
- [Each unavailable table delayed a node's readiness further](maintenance/each-unavailable-table-delays-readiness.md)
- [Without an index node, an expired snapshot was answered on a slow store](maintenance/expired-snapshot-is-answered-on-slow-store.md)
- [Without an index node, a 410 named an expired snapshot as the oldest](maintenance/expiry-error-names-expired-snapshot.md)
- [`verify` of a damaged table exited with 0 if its output was closed](maintenance/failed-verify-exits-with-0.md)
- [A slow first build admitted any number of uncovered rows (open)](maintenance/first-build-admits-unbounded-rows.md)
- [After a restart, the first delta waited 40 s for the cell map](maintenance/first-commit-waits-for-cell-map.md)
- [A future timestamp in `_cluster` hid the live nodes from a purge](maintenance/future-timestamp-hides-live-nodes.md)
- [Open: a table of billions of rows has more deltas than release 0.1.0 planned](maintenance/large-deltas-are-not-merged.md)
- [A large write with a slow body takes over 3 s on a slow store (open)](maintenance/large-write-with-slow-body-exceeds-deadline.md)
- [A lost creation entry stopped garbage collection, and a damaged key pointer stopped creations](maintenance/lost-creation-entry-stops-garbage-collection.md)
- [A lost log entry of a dropped table failed every keyed write to the next table](maintenance/lost-drop-entry-blocks-keyed-writes.md)
- [A lost or rewritten file blocked deletes during a rebuild (open)](maintenance/lost-file-blocks-tombstone-resolution.md)
- [The loss of the newest log entry passed `verify` and backups, although it had a marker](maintenance/lost-last-entry-with-marker-passes-verify.md)
- [One lost log entry gave an old snapshot, and lost the next write](maintenance/lost-log-entry-gives-stale-answers.md)
- [Many listings of large deletes delay that of another table (open)](maintenance/many-listings-delay-listing-of-other-table.md)
- [Nine unreadable tables keep a node unready, and stop its indexing](maintenance/nine-unreadable-tables-keep-node-unready.md)
- [A table of constant size was never retrained](maintenance/no-rebuild-after-all-files-are-replaced.md)
- [A run that is overwritten with another of its size gave wrong answers; one of an earlier release still does (open)](maintenance/overwritten-run-gives-wrong-answers.md)
- [A panic ended one of a table's index loops silently](maintenance/panic-ends-index-loop.md)
- [Deleted rows returned when a rebuild was published](maintenance/rebuild-returns-deleted-rows-after-fold.md)
- [Pinned searches evicted the index of another table](maintenance/replays-evict-index.md)
- [A restarted index node abandons an old build](maintenance/restarted-node-abandons-an-old-build.md)
- [A build read a task's routes with one request](maintenance/routes-are-read-with-one-request.md)
- [Searches fail during a long rebuild (not reproduced)](maintenance/searches-fail-during-long-rebuild.md)
- [A rebuild on a slow store spent much of its time between listings](maintenance/slow-builder-waits-for-its-listings.md)
- [Slow listings kept a table from opening on MinIO](maintenance/slow-listing-keeps-table-from-opening.md)
- [The first write after a start got 503 if listings were slow](maintenance/slow-listings-fail-first-write.md)
- [A slow build on one node was abandoned while it progressed](maintenance/slow-local-build-is-abandoned-forever.md)
- [A log that took over 30 s to load never loaded](maintenance/slow-log-replay-makes-table-unreadable.md)
- [A slow side object and one retried request failed a listing of snapshots](maintenance/slow-side-object-fails-snapshot-listing.md)
- [A writer with less memory than the index node waited for a build that never began](maintenance/small-writer-gets-429-forever-before-first-build.md)
- [Without an index node, a snapshot past its retention was answered](maintenance/snapshot-past-retention-is-answered-without-index-node.md)
- [A `verify` with a stalled source blocks those of healthy tables](maintenance/stalled-verify-blocks-other-verifies.md)
- [A standalone node with a slow clock did not index](maintenance/standalone-node-with-slow-clock-does-not-index.md)
- [A table's status and a write read the store outside their deadline](maintenance/status-and-writes-read-outside-the-deadline.md)
- [`vlake status` failed beside an unreadable table](maintenance/status-fails-beside-unreadable-table.md)
- [No fold began after an empty file was removed](maintenance/tombstones-stay-after-removal-of-empty-file.md)
- [An object whose read gave an I/O error was never repaired](maintenance/unreadable-block-is-never-repaired.md)
- [One unreadable object delayed a query node's readiness by minutes (open)](maintenance/unreadable-object-delays-readiness.md)
- [An unreadable log entry or side object before the checkpoint kept a table from opening](maintenance/unreadable-old-entry-blocks-table.md)
- [A table with a read error kept a starting query node unready](maintenance/unreadable-table-keeps-node-unready.md)
- [Deletes and upserts got 429 until a rebuild ended](maintenance/upserts-refused-during-long-rebuild.md)
- [`verify` delayed the listing of another table's snapshots](maintenance/verify-delays-listing-of-other-table.md)
- [`verify` restored a file chunk with outdated records](maintenance/verify-restores-file-chunk-with-outdated-records.md)
- [`verify` does not read the samples of the query classes (fixed)](maintenance/verify-skips-class-samples.md)

## memory

- [Appends beside searches take a node of 128 MiB over its limit (open)](memory/appends-with-searches-exceed-lowest-memory-limit.md)
- [Searches that returned attributes exceeded the memory limit](memory/attribute-columns-exceed-memory-limit.md)
- [A small Avro file exceeded the memory limit](memory/avro-block-exceeds-memory-limit.md)
- [A build's byte ranges are outside the memory budgets (no excess shown)](memory/byte-ranges-of-build-are-outside-budget.md)
- [A sync that caught up took 372 of 256 MiB](memory/catching-up-exceeds-memory-limit.md)
- [The check of a replacement's skipped files exceeded the memory limit](memory/check-of-skipped-files-exceeds-memory-limit.md)
- [A batch of a crafted checkpoint could exceed the memory limit](memory/checkpoint-batch-exceeds-memory-limit.md)
- [Index searches that returned attributes of tens of kilobytes exceeded the memory limit](memory/cold-searches-with-attributes-exceed-memory-limit.md)
- [Concurrent counts exceeded the memory limit](memory/concurrent-counts-exceed-memory-limit.md)
- [Concurrent listings exceeded the memory limit (open)](memory/concurrent-listings-exceed-memory-limit.md)
- [Concurrent replays of earlier snapshots exceeded the memory limit](memory/concurrent-replays-exceed-memory-limit.md)
- [Concurrent samples exceeded the memory limit](memory/concurrent-samples-exceed-memory-limit.md)
- [Dropped tables keep their memory (open)](memory/dropped-tables-keep-memory.md)
- [Searches of many earlier snapshots exceeded the memory limit](memory/earlier-snapshots-exceed-memory-limit.md)
- [A large exact batch blocks appends, or exceeds its budget (open)](memory/exact-batch-blocks-appends.md)
- [Concurrent exact searches that returned attributes exceeded the memory limit](memory/exact-searches-with-attributes-exceed-memory-limit.md)
- [One filter with a long literal exceeded the memory limit](memory/filter-literal-exceeds-memory-limit.md)
- [A node's first creations get 503 beside thousands of foreign directories (open)](memory/first-creation-reads-foreign-directories.md)
- [A `get` of an id with many rows exceeded the memory limit](memory/get-of-repeated-ids-exceeds-memory-limit.md)
- [A `get` waited for memory that it held itself](memory/get-waits-for-its-own-memory.md)
- [A grouped search waited for its own reservation](memory/grouped-search-waits-for-its-own-memory.md)
- [Thousands of idle tables exceeded the memory limit](memory/idle-tables-exceed-memory-limit.md)
- [One invalid search took 20 times its size](memory/invalid-search-body-exceeds-memory-limit.md)
- [After large deletes, `snapshots` and `verify` exceeded the memory limit](memory/large-deletes-make-tools-exceed-memory-limit.md)
- [Searches exceeded the memory limit after a first generation with many delta rows](memory/large-deltas-exceed-memory-limit.md)
- [One large `get` exceeded the memory limit](memory/large-get-exceeds-memory-limit.md)
- [A model of over a third of a small node's memory exceeds its limit (open)](memory/large-model-exceeds-memory-limit.md)
- [One update of many small values exceeded the memory limit](memory/large-update-exceeds-memory-limit.md)
- [A listing of files with large footers exceeded the memory limit](memory/listing-of-large-footers-exceeds-memory-limit.md)
- [A replay of large deletes exceeded the memory limit](memory/log-replay-exceeds-memory-limit.md)
- [A search that groups by rare long keys gets 413 (open)](memory/long-group-keys-are-refused.md)
- [A batch whose results had long ids exceeded the memory limit](memory/long-ids-of-results-exceed-memory-limit.md)
- [One long attribute refused searches that group by another](memory/long-row-refuses-grouped-searches.md)
- [Long string ids exceeded the memory limit](memory/long-string-ids-exceed-memory-limit.md)
- [Long attribute values that only a few files have exceeded the memory limit](memory/long-values-of-few-files-exceed-memory-limit.md)
- [A pause of MinIO made a node exceed its memory limit](memory/paused-minio-exceeds-memory-limit.md)
- [A peer's frame took the memory that it declared](memory/peer-frame-allocates-declared-size.md)
- [A purge exceeded the memory limit on a file with compressed text columns (open)](memory/purge-exceeds-memory-limit.md)
- [Learning classes of many dimensions exceeds the memory limit (fixed)](memory/query-classes-exceed-memory-limit.md)
- [Earlier snapshots of several tables exceeded the memory limit](memory/replays-of-many-tables-exceed-memory-limit.md)
- [Large searches and parsed bodies took more than they had reserved](memory/reservations-are-cut-to-the-budget.md)
- [A node that started on many small uncovered files exceeded its memory limit](memory/restart-with-many-uncovered-files-exceeds-memory-limit.md)
- [Sampled filters with a long literal exceeded the memory limit](memory/sampled-filters-exceed-memory-limit.md)
- [A scan held its long ids in no budget](memory/scan-of-long-ids-exceeds-memory-limit.md)
- [The deletion vectors of long counts have no budget (open)](memory/shared-deletion-vectors-have-no-budget.md)
- [Two slow Arrow scans made an idle node refuse batches and gets](memory/slow-arrow-scans-refuse-other-reads.md)
- [Slow uploads took more memory than their received bytes](memory/slow-uploads-exceed-memory-limit.md)
- [Searches beside a load overload a node of 256 MiB (open)](memory/small-node-overload.md)
- [Deletes by filter took every node above its memory limit](memory/snapshots-copy-deleted-positions.md)
- [Stalled counts of some tables refused those of others](memory/stalled-counts-refuse-other-tables.md)
- [Stalled listings delay other listings (open)](memory/stalled-listings-delay-others.md)
- [A stalled table delays the opening of others](memory/stalled-table-blocks-opening-of-others.md)
- [A standalone node ignores the cluster's limit on tables (open)](memory/standalone-node-ignores-table-limit-of-cluster.md)
- [A node that opened many tables after large deletes exceeded its memory limit](memory/start-with-large-deletes-exceeds-memory-limit.md)
- [A starting node accepted creations beyond the limit on tables](memory/starting-node-ignores-table-limit.md)
- [Reads of long ids exceeded the memory limit](memory/tombstone-resolution-exceeds-memory-limit.md)
- [The upgrade's survey of old files exceeded the memory limit](memory/upgrade-survey-exceeds-memory-limit.md)
- [Concurrent verifications of a backup exceeded the memory limit](memory/verifies-of-backup-exceed-memory-limit.md)
- [`verify` exceeded the memory limit on files that were not indexed yet](memory/verify-exceeds-memory-limit.md)
- [Large appends that wait for a stalled backup made others fail](memory/waiting-appends-keep-body-memory.md)
- [A response that waits for a slow reader refuses other searches](memory/waiting-response-refuses-other-searches.md)
- [Builds of 4,096 dimensions exceed the memory limit of the smallest index node (open)](memory/wide-build-exceeds-memory-limit.md)

## purge

- [The backup after an interrupted one kept purged rows](purge/backup-keeps-purged-rows-after-interruption.md)
- [The backup after a purge kept erased rows in its `_staging`](purge/backup-keeps-purged-rows-in-staging.md)
- [A finished purge left a deleted row in the copy of a concurrent update](purge/copy-of-concurrent-update-keeps-purged-row.md)
- [A put that the store applies after a purge stores an erased row (open)](purge/delayed-put-stores-purged-row.md)
- [A file with an empty page blocked every purge](purge/empty-page-blocks-purge-and-ingest.md)
- [A file with an ignored annotation made every purge of its table fail](purge/ignored-annotation-blocks-purge.md)
- [A node that is paused past its lease keeps erased rows in its caches (open)](purge/paused-node-keeps-cache-after-purge.md)
- [A paused node stored erased rows after the purge's sweep](purge/paused-node-stores-rows-after-sweep.md)
- [With one purge in each retention period, none ended](purge/periodic-purges-never-end.md)
- [A search by id on an earlier snapshot stores a purged vector again (fixed)](purge/pinned-search-stores-purged-vector.md)
- [A power loss brought back the files that a finished purge had deleted](purge/power-loss-undoes-purge.md)
- [A purge or a replacement changed the row that a search by id uses](purge/purge-changes-row-of-search-by-id.md)
- [A purge during a backup blocked the appends to all tables](purge/purge-during-backup-blocks-appends.md)
- [A purge ended while a node that is cut off from the store cached the rows](purge/purge-ends-before-cut-off-node-evicts.md)
- [A purge ended before a standalone node had evicted its rows](purge/purge-ends-before-standalone-node-evicts.md)
- [A purge kept the values of an enum in a file's schema](purge/purge-keeps-enum-values.md)
- [A purge kept a value that is a parameter of an extension type](purge/purge-keeps-extension-parameters.md)
- [A purge left the file index of a released write](purge/purge-leaves-file-index-of-released-write.md)
- [A compaction put a purged row back into the index](purge/purge-leaves-row-in-delta-after-compaction.md)
- [A purge lists a compacted file that holds no deleted row (open)](purge/purge-lists-copy-without-deleted-row.md)
- [A purge of large pages delayed the appends to other tables](purge/purge-of-large-pages-delays-appends.md)
- [A finished purge of a restored table left the erased row](purge/purge-of-restored-table-keeps-rows.md)
- [The purge of a table that never had a row did not end](purge/purge-of-table-without-rows-never-ends.md)
- [A purge did not list the concurrent compaction of a registered file](purge/purge-omits-compaction-of-registered-file.md)
- [A purge did not list a concurrent deferred compaction](purge/purge-omits-deferred-compaction.md)
- [A purge did not list the registered file of a concurrent compaction](purge/purge-omits-file-of-concurrent-compaction.md)
- [A purge did not list a registered file whose deleted row had a null vector](purge/purge-omits-file-with-deleted-skipped-row.md)
- [A purge refused a file that an append had stored](purge/purge-refuses-accepted-file.md)
- [A purge took over 120 s to settle (did not repeat)](purge/purge-settles-slowly.md)
- [A purge ended although a read-only cache disk kept its rows](purge/read-only-cache-keeps-purged-rows.md)
- [A refused part of a load keeps a purged row (open)](purge/refused-part-keeps-purged-row.md)
- [A resumed build could store queries from before a purge](purge/resumed-build-stores-queries-from-before-purge.md)
- [A resumed node stored the vectors of erased rows as sampled queries](purge/resumed-node-stores-queries-from-before-purge.md)
- [Short-lived standalone nodes kept a purge from ending](purge/short-lived-standalone-nodes-block-purge.md)
- [The staging file of a crashed node outlasted a purge](purge/staging-file-keeps-purged-rows.md)
- [One undeletable object kept the erased rows of all others](purge/undeletable-object-stops-sweep.md)
- [After an unpublished delta, a filter on `id` returned other rows](purge/unpublished-delta-breaks-id-filter-after-purge.md)
- [A table with a read error blocked the purges of all tables](purge/unreadable-table-blocks-other-purges.md)
- [A purge failed on files that 0.1.0 had accepted](purge/upgraded-table-cannot-be-purged.md)

## python

- [An append from an old table object added a null column `vector`](python/append-to-recreated-table-adds-null-column.md)
- [Asyncio calls queued behind a paused node, and some blocked the event loop](python/async-calls-queue-behind-paused-node.md)
- [A Python write failed while another thread imported pandas](python/concurrent-pandas-import-fails-write.md)
- [A column of an Arrow extension type came back as its storage](python/extension-column-returns-storage-values.md)
- [`fill_attributes` turned metadata objects into strings, and refused NaN](python/fill-attributes-changes-objects-and-refuses-nan.md)
- [`fill_attributes` failed directly after `set_attributes`](python/fill-attributes-fails-without-column.md)
- [`fill_attributes` overwrote the metadata of other rows with the same id](python/fill-attributes-overwrites-rows-of-one-id.md)
- [A keyed write is refused when Python repeats it on a smaller node (open)](python/keyed-repeat-is-refused-on-smaller-node.md)
- [The key of a written result covered its metadata](python/keyed-write-of-result-covers-metadata.md)
- [A LangChain filter missed a document after its attribute had returned](python/langchain-check-outlives-its-attribute.md)
- [A LangChain delete by a dict deleted the wrong document](python/langchain-dict-filter-compares-another-column.md)
- [LangChain dropped metadata and ignored arguments](python/langchain-drops-metadata-and-arguments.md)
- [LangChain's filters and deletes missed the documents from before a key became an attribute](python/langchain-filter-misses-earlier-documents.md)
- [A LangChain filter with backticks or comments missed earlier documents](python/langchain-filter-with-backticks-misses-documents.md)
- [LangChain's `group_by` omitted the documents from before a key became an attribute](python/langchain-group-by-misses-earlier-documents.md)
- [LangChain's `add_documents` refused `current_time`](python/langchain-refuses-current-time.md)
- [The LangChain store lost metadata, and gave two documents one id](python/langchain-store-changes-metadata-and-ids.md)
- [Own `file`, `row` and `columns` look like those of a result (open)](python/own-file-and-row-are-refused.md)
- [An attribute of pandas periods was returned as ordinals in an upgraded table, or if its files disagreed](python/period-attribute-returns-ordinals.md)
- [A Polars list of categories aborted the interpreter](python/polars-categorical-list-aborts-interpreter.md)
- [A nested Polars list of categoricals raised `PanicException`](python/polars-nested-categorical-list-panics.md)
- [A nested Polars list of enums raised `PanicException`](python/polars-nested-enum-list-panics.md)
- [A private node stopped during a scan](python/private-node-stops-during-scan.md)
- [The Python client took a cut response for a success](python/python-accepts-cut-response.md)
- [Python accepts a reused key whose write equals the first part](python/python-accepts-key-of-first-part.md)
- [The Python client changed values without an error](python/python-changes-values-silently.md)
- [Python raised `ArrowInvalid` for chunks of a nested column](python/python-chunk-cast-raises-arrow-error.md)
- [Python raised `ArrowTypeError` for chunks of which one had a null fixed-size list](python/python-chunks-with-null-array-fail.md)
- [Python never repeated a call after a timeout of its only node](python/python-does-not-retry-after-timeout.md)
- [A Python job with DuckDB nulls could not run again](python/python-duckdb-job-cannot-run-again.md)
- [Python could not append ordinary frames with an older Polars or PyArrow](python/python-fails-with-older-libraries.md)
- [Python's `follow` raised when another Iceberg table got the name](python/python-follower-exits-after-table-swap.md)
- [The keyed repeat of a Python replacement from a directory got 409](python/python-keyed-directory-replacement-gets-409.md)
- [A large Polars frame with a Categorical column raised an Arrow error](python/python-large-polars-categorical-fails.md)
- [Python stored masked arrays of timestamps as integers](python/python-masked-arrays-lose-their-type.md)
- [Python changed the values of two kinds of pandas column](python/python-pandas-columns-bypass-value-checks.md)
- [A Polars column of objects was stored as memory addresses](python/python-polars-object-column-stores-addresses.md)
- [Python refused `dict.keys()` as a column](python/python-refuses-dict-keys-column.md)
- [Python stored a vector that was a pandas Series in the order of its labels](python/python-reorders-series-vector.md)
- [One timestamp of 9999-12-31 turned a Python result column into strings](python/python-sentinel-timestamp-becomes-string.md)
- [A Python sync or backup that outlasted `timeout` reported that it did nothing](python/python-slow-sync-reports-no-change.md)
- [A split Python append could not be resumed](python/python-split-append-cannot-resume.md)
- [Python could not append a large input to a node of 128 MiB](python/python-split-append-fails-on-small-node.md)
- [Python split a 0-dimensional array of a string into characters](python/python-splits-array-without-dimensions.md)
- [An Arrow table with an empty chunk was refused](python/python-table-with-empty-chunk-is-refused.md)
- [Python truncated float16 vectors beside a list of integers](python/python-truncates-float16-vectors.md)
- [A scan ended without an error after a cancelled or failed read](python/scan-ends-silently-after-a-cancelled-read.md)
- [A slice of a nested Polars column was stored with other rows' values](python/sliced-polars-array-stores-wrong-values.md)
- [A write's snapshot read the alias's new table in a newly opened `Table`](python/snapshot-of-write-reads-another-table.md)
- [An update from dicts turns a NaN in a list into null (open)](python/update-from-dicts-clears-nested-nan.md)
- [A write left out the caller's own `distance`](python/write-drops-own-distance.md)
- [A written result overwrites the table's own `id` or `file` (open)](python/written-dicts-overwrite-own-id.md)
- [Results that were written back in other forms overwrote columns](python/written-export-overwrites-columns.md)
- [An upsert of a result set the row's own `file` or `id` to null](python/written-result-loses-own-columns.md)
- [A write of a result stored its fields as columns](python/written-result-overwrites-columns.md)
- [A write of a search's result overwrote the column `distance`](python/written-result-overwrites-distance.md)

## recall

- [Appended near-duplicates were dropped as copies](recall/appended-near-duplicates-are-dropped-as-copies.md)
- [Appended near-duplicates hid the indexed row](recall/appended-near-duplicates-hide-indexed-row.md)
- [Audits took one budget for each table, and lost their evidence](recall/audits-of-many-tables.md)
- [`calibrate` forgets earlier samples once the table has grown (open)](recall/calibrate-forgets-samples-after-growth.md)
- [`calibrate` ignores the samples that an existing stratum admits](recall/calibrate-ignores-later-samples.md)
- [A calibration took minutes after an owner had missed the hint](recall/calibration-reads-store-after-missed-hint.md)
- [Fixed: deletes during the load of a generation lowered its measured recall](recall/calibration-stale-tombstones.md)
- [Rows far larger than the median row lost their recall](recall/clamped-coordinates-lose-recall.md)
- [A loop that deletes its results had a recall of 0.93 on one table](recall/delete-loop-loses-recall-beside-large-component.md)
- [Under dot, long rows beyond the list of outlying clusters were missed](recall/deleted-outliers-hide-appended-rows-under-dot.md)
- [Under `dot`, a search for a stored vector missed that row and all its near-duplicates](recall/dot-search-misses-group-of-near-duplicates.md)
- [Samples of few effective dimensions teach no class](recall/few-dimensions-teach-no-class.md)
- [An anti-correlated filter got the effort of a selective one](recall/filters-share-a-stratum.md)
- [A fold lowered the recall, and nothing was measured again](recall/fold-lowers-calibrated-recall.md)
- [Searches with a large `k` read the data files and got 429](recall/large-k-rescores-unrelated-rows.md)
- [Above 4,096 clusters, a query in a rare direction missed its rows](recall/large-tables-miss-rare-rows.md)
- [A step of the learner could delay a publication without limit](recall/learning-delays-publication.md)
- [A stratum's least effort absorbs the factors that are written into its curve](recall/least-effort-absorbs-corrections.md)
- [Under dot, a few long rows displaced true results](recall/long-rows-displace-results-under-dot.md)
- [An index that was not shown to meet the target was searched as if it did](recall/low-recall-after-rebuild-of-emptied-table.md)
- [Means of rows lost recall on topic vectors](recall/mean-query-on-topic-vectors-loses-recall.md)
- [Under dot, moderately long rows displaced true results](recall/moderately-long-rows-displace-results-under-dot.md)
- [Under `dot`, a filtered search missed all matching copies of its query](recall/narrow-filter-misses-copies.md)
- [Narrow topics of unequal sizes had a mean recall of 0.80](recall/narrow-topics-lose-calibrated-recall.md)
- [Rows of a new topic lower the recall of the calibrated path (fixed)](recall/new-topic-lowers-calibrated-recall.md)
- [Paging with NOT IN lost recall](recall/not-in-paging-loses-recall.md)
- [Paging with `id NOT IN` loses recall on the calibrated path (fixed)](recall/paging-loses-calibrated-recall.md)
- [Queries on a rare direction that is no axis had a recall of 0.65 to 0.90](recall/rare-concept-queries-lose-recall-on-embeddings.md)
- [Queries on a rare dimension missed the rows that use it](recall/rare-dimension-queries-lose-recall.md)
- [Rare queries that resemble measured traffic have a low recall (open)](recall/rare-queries-resemble-measured-traffic.md)
- [A read-only table cannot correct its effort for a named snapshot or a batch (open)](recall/read-only-table-cannot-correct-its-effort.md)
- [Repeated queries are audited only once (fixed)](recall/repeated-queries-are-not-audited.md)
- [A search for a row's own vector sometimes omitted the row](recall/search-omits-row-of-its-own-vector.md)
- [The seed round absorbs the factors on a low effort](recall/seed-round-absorbs-effort-factors.md)
- [Cross-modal queries missed a few short rows under l2](recall/short-rows-are-missed-under-l2.md)
- [Under dot, rows that were 4% longer were missed beside a large offset](recall/slightly-longer-appended-rows-are-missed-under-dot.md)
- [Stale samples lowered the effort](recall/stale-samples-lower-the-effort.md)
- [Some traffic was never learned](recall/traffic-is-never-learned.md)
- [Uncovered copies displaced indexed copies](recall/uncovered-copies-displace-indexed-copies.md)
- [Uncovered copies displaced indexed near-duplicates](recall/uncovered-copies-displace-indexed-near-duplicates.md)
- [A few uncovered near-duplicates displaced indexed copies of the query](recall/uncovered-near-duplicates-displace-copies.md)
- [Unmeasured queries within a class lose recall under `dot`](recall/unmeasured-queries-lose-recall-under-dot.md)

## replacing-files

- [The new rows of an abandoned replacement survived later deletes](replacing-files/abandoned-replacement-survives-later-delete.md)
- [`add-files` registered deleted rows below the root of a Delta table](replacing-files/add-files-below-delta-root-returns-deleted-rows.md)
- [`add-files DIRECTORY` omitted files with exit code 0](replacing-files/add-files-omits-files-silently.md)
- [`add-files` refused partitions with an integer, a date and a text](replacing-files/add-files-refuses-integer-date-and-text.md)
- [`add-files DIRECTORY` registered replaced files again](replacing-files/add-files-registers-replaced-files-again.md)
- [A replacement from a directory dropped a file whose ids and vectors another had](replacing-files/add-files-remove-drops-file-with-equal-vectors.md)
- [A replacement from a directory lost a rewritten file with the same bytes](replacing-files/add-files-remove-drops-identical-rewritten-file.md)
- [`add-files --remove` left out a new file that reused a name](replacing-files/add-files-remove-drops-rewritten-file.md)
- [The rerun of `add-files` returned before its rows were visible](replacing-files/add-files-returns-before-rows-are-visible.md)
- [The rollback of a replacement emptied the table](replacing-files/add-files-rollback-empties-table.md)
- [`add-files` skipped a registered file that was rewritten with the same size](replacing-files/add-files-skips-rewritten-file.md)
- [A batch without any vector was refused despite `skip_null_vectors`](replacing-files/all-null-vectors-are-not-skipped.md)
- [A compacted file whose null vectors are filled in place returns a deleted id](replacing-files/compacted-file-filled-in-place-returns-deleted-id.md)
- [A compaction of rows with large values got 413](replacing-files/compaction-of-large-values-gets-413.md)
- [A compaction returned a deleted row and hid the live one](replacing-files/compaction-returns-deleted-row-with-equal-vector.md)
- [A compaction that changes the kind of a value is refused (open)](replacing-files/compaction-that-changes-kind-of-value-is-refused.md)
- [A compaction returned a replaced row if only one file had a column](replacing-files/compaction-with-added-column-returns-replaced-row.md)
- [A compaction that widened a column got 400](replacing-files/compaction-with-widened-column-is-refused.md)
- [A compaction from a directory took minutes for 300,000 wide rows](replacing-files/directory-compaction-of-wide-rows-takes-minutes.md)
- [A compaction beside its input is refused if it converts a column (open)](replacing-files/directory-compaction-with-converted-columns-is-refused.md)
- [`add-files DIRECTORY --remove` dropped a file whose values no added file had](replacing-files/directory-replacement-drops-file-with-other-values.md)
- [An expired change without deletes refused a filled null vector](replacing-files/expired-registration-refuses-filled-row.md)
- [A new export of a lost or overwritten file was refused if it had a deleted id (partly open)](replacing-files/export-of-lost-file-is-refused.md)
- [An export of a lost file without an id index is refused if it has a deleted id (open)](replacing-files/export-of-unindexed-lost-file-is-refused.md)
- [A filled null vector of a compacted file is refused after an earlier delete](replacing-files/filled-null-vector-is-refused-after-compaction.md)
- [A filled null vector is refused after a folded delete of other ids](replacing-files/filled-null-vector-is-refused-after-unrelated-delete.md)
- [A filled null vector is refused for a delete that preceded its row (open)](replacing-files/filled-null-vector-is-refused-for-earlier-delete.md)
- [A rewrite that filled in a null vector returned a deleted id](replacing-files/filled-null-vector-returns-deleted-id.md)
- [A filled null vector returned a deleted id after a compaction by 081f52b](replacing-files/filled-null-vector-returns-id-after-old-compaction.md)
- [A filled null vector is refused once the log no longer shows the deletes (open)](replacing-files/filled-row-is-refused-after-log-window.md)
- [A flush put a new row of a deferred replacement behind later rows](replacing-files/flush-reorders-new-row-of-deferred-replacement.md)
- [Garbage collection deleted the temporary objects of a slow replacement](replacing-files/gc-deletes-hashes-of-slow-replacement.md)
- [A rewrite in place of a file with many null vectors was refused](replacing-files/in-place-rewrite-with-many-null-vectors-is-refused.md)
- [A file with a null vector cannot be rewritten in place after a folded delete](replacing-files/in-place-rewrite-with-null-vector-is-refused.md)
- [A rewrite in place is refused if the old skipped ids are unknown (open)](replacing-files/in-place-rewrite-with-unknown-skipped-ids-is-refused.md)
- [A large replacement on a small node exceeds the client's timeout (open)](replacing-files/large-replacement-exceeds-client-timeout.md)
- [A replacement that kept a skipped row hid a new row with its deleted id](replacing-files/new-row-is-taken-for-filled-row.md)
- [An export with a numeric name was refused as an Iceberg file](replacing-files/numeric-export-name-is-refused.md)
- [Zero-padded partitions stopped `add-files` halfway](replacing-files/padded-month-partitions-stop-add-files.md)
- [A compaction with pandas returned a replaced row](replacing-files/pandas-compaction-returns-replaced-row.md)
- [A replacement beside a large update takes over 3 s (open)](replacing-files/replacement-beside-updates-takes-over-3-s.md)
- [A delete with an earlier snapshot hid a new row of a replacement](replacing-files/replacement-loses-new-row-after-earlier-delete.md)
- [A replacement lost a new row of an id that had a deleted and a live row](replacing-files/replacement-loses-new-row-of-deleted-id.md)
- [The replacement of a rewritten file never ended during continuous deletes](replacing-files/replacement-retries-without-bound.md)
- [The time of a replacement was quadratic in its rows](replacing-files/replacement-time-is-quadratic.md)
- [A file that was rewritten in place lost a new row to an earlier delete](replacing-files/rewritten-file-loses-new-row-after-earlier-delete.md)
- [A file that was rewritten in place lost a row whose id was deleted in another file](replacing-files/rewritten-file-loses-row-after-unrelated-delete.md)
- [The replacement of a rewritten file never committed during upserts of other ids](replacing-files/rewritten-file-starves-during-upserts.md)
- [The rollback of an export without rows left the table empty](replacing-files/rollback-of-empty-export-leaves-table-empty.md)
- [A small node cannot replace a large rewritten file during constant deletes (open)](replacing-files/small-node-cannot-replace-rewritten-file-during-deletes.md)
- [`add-files` stopped at a text partition after dates](replacing-files/text-after-date-partitions-stops-add-files.md)

## s3-servers

- [On Azure, one failed page restarted a listing, and an offset saved no page](s3-servers/azure-listing-restarts.md)
- [A blob snapshot stopped garbage collection on Azure](s3-servers/azure-snapshot-stops-collection.md)
- [Open: background work recovers slowly when the store becomes ten times slower](s3-servers/background-work-recovers-slowly-on-slower-store.md)
- [A backup took an unreadable object of a degraded MinIO for absent](s3-servers/backup-trusts-miss-on-degraded-minio.md)
- [Calls fail while too few of an object's drives are online (open)](s3-servers/calls-fail-while-minio-drives-are-offline.md)
- [A creation takes over 3 s on a distant MinIO (open)](s3-servers/creation-misses-deadline-on-distant-minio.md)
- [Drives that fail with `ENOTDIR` make a search stale for a second (open)](s3-servers/failed-drives-deny-an-entry.md)
- [One failed part repeated a whole put of 8 to 32 MiB on MinIO](s3-servers/failed-part-repeats-whole-put.md)
- [A flush succeeded for an object that MinIO's power loss had removed](s3-servers/flush-succeeds-for-lost-object.md)
- [A GC round got 503 on a MinIO that throttled](s3-servers/gc-fails-on-throttled-minio.md)
- [A hedged part failed a large put on MinIO](s3-servers/hedged-part-fails-large-put-on-minio.md)
- [A hedged put destroyed an acknowledged file on MinIO](s3-servers/hedged-put-destroys-acknowledged-file-on-minio.md)
- [A MinIO that is back within a second of a power loss can lose a commit (open)](s3-servers/instant-restart-loses-a-write.md)
- [On MinIO, an interrupted creation blocked the table's name for good](s3-servers/interrupted-creation-blocks-table-name-on-minio.md)
- [A killed MinIO server blocks the writes to a table that was searched through it (open)](s3-servers/killed-minio-server-blocks-writes.md)
- [A killed node blocked its table on MinIO](s3-servers/killed-node-blocks-table-on-minio.md)
- [A lost response failed a registration, and throttling hid a lake table](s3-servers/lost-listing-response-fails-registration.md)
- [One lost response to a part failed the appends to other tables](s3-servers/lost-part-response-blocks-appends.md)
- [The test of an unreadable log entry did not always set up its fault](s3-servers/minio-drive-tests-miss-their-entry.md)
- [A power loss removed MinIO's newest acknowledged commit](s3-servers/minio-loses-commits-at-power-loss.md)
- [The tests on MinIO's drives failed intermittently](s3-servers/minio-tests-fail-intermittently.md)
- [A MinIO with two pools lost acknowledged appends](s3-servers/minio-with-two-pools-loses-acknowledged-appends.md)
- [A MinIO without a read quorum gave an old snapshot](s3-servers/minio-without-read-quorum-returns-deleted-row.md)
- [A node exited when the store throttled its start](s3-servers/node-exits-when-store-throttles-its-start.md)
- [An object that a kill leaves on one of MinIO's drives survives a purge (open)](s3-servers/object-on-one-minio-drive-survives-purge.md)
- [On MinIO, an object with a table's name hid the table](s3-servers/object-with-table-name-hides-table-on-minio.md)
- [The trials of MinIO's pools failed two storage tests](s3-servers/pool-trials-fail-storage-tests.md)
- [A repeated drop destroyed the next table while MinIO was degraded](s3-servers/repeated-drop-commits-again-on-degraded-minio.md)
- [Calls are slow on MinIO after paused nodes resume (open)](s3-servers/resumed-nodes-overload-minio.md)
- [A rolling restart of MinIO lost acknowledged writes, and still can within a second (open)](s3-servers/rolling-restart-of-minio-loses-acknowledged-writes.md)
- [Searches still fail after a stall of MinIO has ended](s3-servers/searches-fail-after-minio-stall.md)
- [Searches pause during commits on MinIO (open)](s3-servers/searches-pause-during-commits-on-minio.md)
- [Slow puts on MinIO give writes 503 in place of 429 (open)](s3-servers/slow-puts-fail-writes-in-place-of-refusing-them.md)
- [A stalled upload was not retried](s3-servers/stalled-upload-is-not-retried.md)
- [A standalone writer starves on MinIO (not reproduced)](s3-servers/standalone-writer-starves-on-minio.md)
- [A sync missed erasure sets of MinIO, and still does beyond 64 (open)](s3-servers/sync-misses-erasure-sets.md)
- [An index object that half of MinIO's drives have lost is not rebuilt](s3-servers/unreadable-index-on-minio-is-not-rebuilt.md)
- [A write that waited through a power loss of MinIO lost its file](s3-servers/waiting-write-loses-its-file-at-a-power-loss.md)
- [Writes get 503 when MinIO's writes are slow (partly fixed)](s3-servers/writes-fail-on-minio-that-is-short-of-cpu.md)

## searches

- [A new concentric class makes searches conservative](searches/concentric-class-makes-searches-conservative.md)
- [Concurrent searches of different earlier snapshots got 503](searches/concurrent-earlier-snapshots-get-503.md)
- [Many costly searches get 429 on a sharded table, and slow the others (open)](searches/costly-searches-slow-a-sharded-table.md)
- [Cross-modal searches get 429 on a node that cannot cache the index (open)](searches/cross-modal-searches-get-429-without-cache.md)
- [A cursor ended while rows within `max_distance` remained](searches/cursor-ends-within-max-distance.md)
- [Deleted results of popular queries overload a large table (open)](searches/deleted-results-overload-a-large-table.md)
- [A disabled margin never returns](searches/disabled-margin-never-returns.md)
- [Without an index node, reads of an earlier snapshot failed on a full store](searches/earlier-snapshot-fails-on-full-store.md)
- [Searches of earlier snapshots got 503 on a congested store](searches/earlier-snapshots-time-out-on-a-congested-store.md)
- [Open: reads of delta entries grow with the number of deltas](searches/entry-reads-grow-with-delta-count.md)
- [Searches with `exact` got other searches refused](searches/exact-searches-take-all-permits.md)
- [The first replays of earlier snapshots wait for each other (open)](searches/first-replays-of-several-tables-time-out.md)
- [Each generation discards the queries of the margins](searches/generation-discards-margin-queries.md)
- [Grouped searches took up to 10 s in an overload](searches/grouped-searches-exceed-deadline-in-overload.md)
- [A grouped answer depended on the node's free memory](searches/groups-depend-on-free-memory.md)
- [Conservative searches with a large `k` make calibrated ones time out](searches/large-k-times-out-calibrated-searches.md)
- [A large search failed if its only reachable owner hung](searches/large-search-fails-beside-hung-owner.md)
- [Searches in a margin displace the ordinary ones](searches/margin-searches-displace-ordinary-ones.md)
- [A float16 returned another value if the files disagreed on the column's type](searches/mixed-float16-returns-other-value.md)
- [Nodes with spare cores loaded moved shards without a pause](searches/moved-shards-load-unpaced.md)
- [A new kind of traffic is slow until the table has learned it (open)](searches/new-traffic-is-slow-until-learned.md)
- [The node refused its own cursor above 512 KiB](searches/node-refuses-its-own-cursor.md)
- [Nodes recover slowly after a swap (open)](searches/nodes-recover-slowly-after-a-swap.md)
- [Under dot, one row with a norm of 1e13 made searches take seconds](searches/one-large-row-makes-searches-take-seconds.md)
- [One missed neighbor excludes a query for good](searches/one-missed-neighbor-excludes-a-query.md)
- [Searches time out while overlays wait for the disk cache](searches/overlay-loads-wait-for-tiny-cache-files.md)
- [Pages and groups ended early near `max_distance`](searches/pages-end-early-near-max-distance.md)
- [Pinned searches of several tables got 503 on a node with free memory (partly open)](searches/pinned-searches-of-several-tables-fail.md)
- [Popular outliers wait for all strata](searches/popular-outliers-wait-for-all-strata.md)
- [A popular query's effort only rises](searches/popular-query-effort-only-rises.md)
- [Costly calls that waited on their owner made the coordinator read the store](searches/queued-costly-calls-read-the-store.md)
- [A restarted table of 768 dimensions refuses searches (open)](searches/restarted-768-table-refuses-searches.md)
- [One snapshot had different results on a node that could not hold an uncovered file](searches/results-depend-on-file-cache.md)
- [A resumed node with almost no memory for the index refuses a search (open)](searches/resumed-node-without-memory-refuses-search.md)
- [A sample ignored most files of a table with over 1,000 files](searches/sample-omits-large-file.md)
- [A saturated node stops the learning that would relieve it](searches/saturated-node-stops-learning.md)
- [A search by id got 413 because of rows that it does not use](searches/search-by-id-refused-for-repeated-ids.md)
- [A search with large finite values never ended](searches/search-with-large-vector-freezes-node.md)
- [Searches stay conservative after deletes and a rebuild (open)](searches/searches-stay-conservative-after-deletes-and-a-rebuild.md)
- [Cold searches timed out on a node that had just lost its peers (likely cause fixed)](searches/searches-time-out-beside-killed-and-resumed-nodes.md)
- [A shard that its owner declined in part returned rows twice](searches/shard-declined-in-part-returns-rows-twice.md)
- [A sharded table of 768 dimensions refuses a fifth of its searches (open)](searches/sharded-768-table-refuses-searches.md)
- [An exact search got 413 because of another client's search](searches/shared-scan-applies-another-searchs-value-limit.md)
- [A slow reader of a large `get` blocked other clients](searches/slow-reader-of-rows-blocks-other-clients.md)
- [Searches exceed 3 s when nodes restart at a publication (not reproduced)](searches/slow-searches-after-restart-at-publication.md)
- [Samples and listings of a stalled table had no deadline, and blocked reads of other tables](searches/stalled-samples-refuse-reads-of-other-tables.md)
- [`columns` with `*` and another name got a confusing error](searches/star-beside-other-columns-has-confusing-error.md)
- [Nodes that are short of CPU time out searches after a peer fails (open)](searches/starved-nodes-time-out-after-a-failure.md)
- [A stratum absorbs the outlier searches of a query](searches/stratum-absorbs-outlier-searches.md)
- [The surviving nodes of a sharded table refuse searches near their capacity (open)](searches/surviving-nodes-lack-capacity.md)
- [A swap on a billion rows refused searches (open)](searches/swap-on-a-billion-rows-refuses-searches.md)
- [A search of 8,192 clusters or more can take over 3 s (open)](searches/wide-search-exceeds-deadline.md)
- [The shares of a zone's nodes differ by a factor of two](searches/zone-shares-differ-by-a-factor-of-two.md)

## server

- [Alerts missed absent nodes and unindexed tables, and one never resolved](server/alerts-miss-absent-nodes-and-unindexed-tables.md)
- [On Azure, a backslash gave a blob a second path](server/azure-backslash-gives-blob-a-second-path.md)
- [A column's name could control a reader's terminal](server/column-name-injects-terminal-escapes.md)
- [A node without tokens answered a foreign `Host`](server/foreign-host-header-reads-rows.md)
- [One hung cache disk blocked its node's counts and registrations, and the cluster's rebuilds](server/hung-cache-disk-blocks-node-and-rebuilds.md)
- [A hung cache disk took the threads of a directory store](server/hung-cache-disk-takes-the-store-threads.md)
- [Hung reads of one cache disk blocked the node's writes and the cluster's builds](server/hung-cache-reads-block-compute-pools.md)
- [An invalid token file put a token in the log](server/invalid-token-file-logs-token.md)
- [One old failure made a later load visible without an index](server/old-merge-failure-releases-healthy-load.md)
- [A panic ended a background task for good](server/panic-ends-task-for-good.md)
- [A panic of one table's committer aborted each node](server/panic-of-a-committer-aborts-each-node.md)
- [A read through an alias got 404 if the old table was dropped just after a switch](server/read-through-alias-gets-404-after-switch.md)
- [A refused drop named an alias that the token could not list](server/refused-drop-names-foreign-alias.md)
- [A renewed TLS certificate was not served](server/renewed-certificate-is-not-served.md)
- [A revoked token kept its stream](server/revoked-token-keeps-its-stream.md)
- [A scan of all columns omitted those that the table had not recorded](server/scan-of-all-columns-omits-unrecorded-ones.md)
- [A token for some tables could change the alias of another team's table](server/scoped-token-changes-alias-of-foreign-table.md)
- [A stalled log blocked every call of a node](server/stalled-log-blocks-node.md)
- [A stalled log drops audit lines (open)](server/stalled-log-drops-audit-lines.md)
- [A link that appeared after the check showed a foreign file](server/swapped-link-shows-foreign-file.md)
- [A symbolic link escaped a token's paths](server/symbolic-link-escapes-token-paths.md)
- [A token with surrounding whitespace never matched](server/token-with-whitespace-never-matches.md)
- [One unreadable entry of the log of aliases blocked all tables](server/unreadable-alias-log-blocks-all-tables.md)
- [Updates fragmented a table with two schemas](server/updates-fragment-a-table-with-two-schemas.md)
- [A password in an endpoint's URL appeared in errors](server/url-password-appears-in-errors.md)

## updates

- [A compaction is refused if two updated rows share an id (open)](updates/compaction-is-refused-for-shared-id.md)
- [Repeated updates of rows from many files exceeded the memory limit](updates/copies-exceed-memory-limit.md)
- [A delete by filter missed the rows of a deferred append that had returned](updates/delete-by-filter-misses-deferred-rows.md)
- [A dry run waited 30 s, and then committed](updates/dry-run-releases-deferred-rows.md)
- [A write that got 503 undid a later update, and escaped a later delete by filter](updates/failed-write-undoes-later-update.md)
- [An identical copy of a file was refused for a shared id](updates/identical-copy-is-refused-for-shared-id.md)
- [`keep_updated_rows` disabled the checks of later replacements](updates/keep-option-disables-later-checks.md)
- [The keyed repeat of a committed update got 400](updates/keyed-repeat-is-checked-against-later-columns.md)
- [An update or a delete by filter waits for a rebuild (open)](updates/row-change-waits-for-rebuild.md)
- [One conflict blocked the updates of all other rows](updates/row-lock-convoy.md)
- [An update of rows in many small files got 413, or read them one at a time](updates/update-of-many-files-gets-413.md)
- [An update reversed the rows of one id](updates/update-reverses-rows-of-one-id.md)
- [A JSON update with the rows of a scan overwrote the column `file`](updates/update-with-scanned-rows-overwrites-file.md)
- [An updated row outlived its removed file (open)](updates/updated-row-outlives-its-file.md)
- [A write beside concurrent row changes can miss its deadline (open)](updates/writes-beside-row-changes-miss-deadline.md)

## upgrade

- [After an upgrade, every `add-files DIRECTORY` read every registered file](upgrade/add-files-reads-all-files-after-upgrade.md)
- [A deferred append of 081f52b returned a later snapshot when it was repeated after the upgrade](upgrade/deferred-append-of-earlier-release-repeats-with-later-snapshot.md)
- [An earlier client took a superseded sync for a successful one](upgrade/earlier-python-client-ignores-superseded-sync.md)
- [A filled null vector returns an id that was deleted before the upgrade](upgrade/filled-null-vector-returns-id-deleted-before-upgrade.md)
- [A filter on an upgraded table waits for the footers of its files (open)](upgrade/filter-waits-for-footers-of-earlier-files.md)
- [Partitions that an earlier `ingest` has converted to one integer stay merged (open)](upgrade/ingested-partitions-stay-merged.md)
- [A keyed `ingest` of a large Parquet file by 0.1.0 gets 409 from a later command](upgrade/keyed-ingest-of-first-release-gets-409.md)
- [A keyed `.npy` upsert with one more file overwrote a row on a node of 081f52b](upgrade/keyed-npy-upsert-overwrites-row-on-old-node.md)
- [A killed node of an earlier release delays the first writes after the upgrade (open)](upgrade/killed-earlier-node-delays-first-writes.md)
- [An outage of the store upgraded the tables under running old nodes](upgrade/outage-upgrades-tables-under-old-nodes.md)
- [After a failed upgrade, a restore was activated during its copy and lost a write](upgrade/restore-after-failed-upgrade-loses-writes.md)
- [The documented way back to 0.4.0-dev broke aliases and creations](upgrade/rollback-breaks-aliases-and-creations.md)
- [The way back left dropped tables inactive](upgrade/rollback-leaves-dropped-tables-inactive.md)
- [Ready nodes refuse searches during the rolling upgrade from 0.2.0-dev (open)](upgrade/rolling-upgrade-refuses-searches.md)
- [An upgrade counted as the first sync of an Iceberg source](upgrade/staged-source-is-refused-after-upgrade.md)
- [A stale response keeps an upgraded table on the dropped source, even after a current one](upgrade/stale-response-after-upgrade-and-current-response-keeps-dropped-source.md)
- [A stale response after an upgrade kept a table on the dropped source](upgrade/stale-response-after-upgrade-keeps-dropped-source.md)
- [After an upgrade from format version 2, a stale catalog replica undid a rollback of an Iceberg table of format version 1](upgrade/stale-response-undoes-rollback-after-upgrade.md)
- [A table that a new node created during a rolling upgrade gave 500 on the old nodes](upgrade/table-created-during-upgrade-fails-on-old-nodes.md)
- [After the upgrade, a table with an escaped vector or id column could not be synced](upgrade/upgrade-blocks-sync-with-escaped-vector-column.md)
- [The upgrade procedure could not tell two releases apart](upgrade/upgrade-cannot-tell-versions-apart.md)
- [After an upgrade during a rebuild, no rebuild could run](upgrade/upgrade-during-rebuild-blocks-all-rebuilds.md)
- [After the upgrade, filters on an escaped Iceberg attribute matched nothing](upgrade/upgrade-empties-attribute-with-escaped-name.md)
- [After the upgrade, a struct with an escaped field name had no type](upgrade/upgrade-loses-type-of-escaped-struct.md)
- [A new node searched the index of 0.1.0 with a recall of 0.92](upgrade/upgrade-lowers-recall-of-old-index.md)
- [After the upgrade, a sync refused the version that the table had](upgrade/upgrade-refuses-version-that-table-has.md)
- [A file that was absent during the upgrade lost its columns](upgrade/upgrade-with-absent-file-breaks-filters.md)
- [After an upgrade, the partition `01234` still merged with `1234`](upgrade/upgraded-attribute-merges-partitions.md)
- [A dot index of 081f52b missed longer rows until it was rebuilt](upgrade/upgraded-dot-index-misses-longer-rows.md)
- [After an upgrade, a rewrite in place of a file with a null vector was refused (partly open)](upgrade/upgraded-in-place-rewrite-is-refused.md)
- [An upgraded table kept the wrong types of its partition columns](upgrade/upgraded-partition-columns-keep-wrong-types.md)
- [Columns of an upgraded table could not become attributes](upgrade/upgraded-table-refuses-convertible-attributes.md)

## values

- [An Arrow scan took its types from its first page, and lost NaN](values/arrow-scan-depends-on-first-page.md)
- [A column stays JSON text in Arrow scans after its one odd value is corrected (open)](values/column-stays-json-text-after-correction.md)
- [An update's `column_types` aborted the node](values/column-types-of-update-abort-node.md)
- [An update with decimals turned numeric columns into JSON text](values/decimal-turns-numbers-into-text.md)
- [An update with an empty NumPy array turned a list column into JSON text](values/empty-array-turns-column-into-text.md)
- [Equal values of a `float32` attribute formed two groups](values/float32-attribute-splits-group.md)
- [`Vlake-Id-Format: string` left the id in `columns` a number](values/id-format-misses-id-column.md)
- [The JSON text of a number that is sent back through pandas becomes a string (open)](values/json-text-through-pandas-becomes-string.md)
- [A Python update of one float32 value changed the matches of other rows](values/python-float-widens-float32-column.md)
- [Python's `update` changed values, or skipped rows](values/python-update-changes-values.md)
- [A read added quotation marks to text](values/reads-add-quotation-marks.md)
- [An Arrow scan of an earlier release's files fails on a later page (open)](values/scan-of-earlier-files-fails-on-later-page.md)
- [A search of all columns panicked if an append added a column](values/search-of-all-columns-panics.md)
- [The value of a skipped id widened a float32 column](values/skipped-id-widens-float32-column.md)
- [An update of `Regions` added a column beside the attribute `regions`](values/update-adds-column-in-another-case.md)
- [An update changed a column's type, also for other rows](values/update-changes-type-of-column.md)
- [An update fixed the type of a Hive partition](values/update-fixes-type-of-partition.md)
- [An update of a date with midnight in UTC was refused](values/update-refuses-utc-midnight.md)
- [An update rounded a float if its rows were in files with different columns](values/update-rounds-float-in-one-of-two-files.md)
- [An update rounded numbers](values/update-rounds-numbers.md)
- [An update shifted or truncated times](values/update-shifts-or-truncates-times.md)
