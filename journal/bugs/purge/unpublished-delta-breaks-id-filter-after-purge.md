# After an unpublished delta, a filter on `id` returned other rows

**Found by** an independent tester of the core (a model), first as wrong answers in a recorded history and then with a script.

**Symptom.** The table had had a purge. An index node announced the delta of a registered file and died before the commit. Rows of that file were deleted,
and the next index node published its own delta. Then `id = N` returned another row or none, for 161 to 178 of 200 ids of the file.

**Cause.** A regression of [the purge's fix](purge-leaves-row-in-delta-after-compaction.md), which gives a deleted row its neighbor's vector, and so
perhaps another cluster. Two deltas of the same files could now differ, but a query node compared only `omitted_files`, and kept the unpublished one in its
resident overlays. Row numbers from the published delta then selected other rows: those of an id filter, of another node's round, or of an entry that is
read from the store.

**Fix.** Overlays record the path of each delta that they load before its commit, until a snapshot has that path. In a table that has had a purge, they
are built again if another delta covers those files first. That does not depend on why the deltas differ, so it also covers two leaders, a build after a
failed commit, and the deltas of a pending generation. No format or message changes.

**Cost.** Only in tables that have had a purge: a node reads a shard's deltas again after a delta that is never published, even if the published one is
equal, and if it sees no snapshot between a delta's commit and its merge.

**Tests.** `overlays_drop_an_unpublished_delta_whose_rows_the_published_one_erases` in `vlake-query` fails without the fix.
`overlays_of_a_purged_table_keep_the_deltas_that_are_published_and_merged` checks that a node still reads each delta once.

**Rejected designs.** A checksum for each file in `DeltaRun` would change the format. Without announcements, searches would wait for each delta of a
registered file.
