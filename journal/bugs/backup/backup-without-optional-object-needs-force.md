# A backup without an optional index object needed `activate --force`

**Found by** an independent tester (a model), who deleted each kind of index object and then restored a backup.

**Symptom.** A table had lost its `.cell-map`, `.classes` or `.class-samples` object. A backup succeeded and named it in `damaged_paths`. The copy answered searches correctly,
but `activate` gave `data_loss`. With `--force` the table worked, but no other object was checked. The leader keeps the cell map that it has built, so only `verify` notices that loss.

**Cause.** A backup may omit each object that readers do without, and an activation required every object of the newest snapshot.

**Options.** An activation that ignores those kinds would accept a copy that is still arriving, which `partial_copy_of_a_backup_of_registered_files_refuses_writes` forbids.
A list in the backup's record would make the record unreadable for the nodes of earlier releases that follow the backup.

**Fix.** Before its commit, a backup writes an empty object for each object of its head that it omits. An activation accepts the absence of exactly those.

**Cost.** One put for each omitted object, and one lookup for each that an activation misses.

**Test.** `test_backup_of_a_table_that_has_lost_its_cell_map_can_be_activated` in `python/tests/test_indexed_backup.py`.
