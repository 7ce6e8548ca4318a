# A backup without an optional index object needs `activate --force` (open)

**Found by** an independent tester (a model), who deleted each kind of index object and then restored a backup.

**Symptom.** A table has lost its `.cell-map`, `.classes` or `.class-samples` object. A backup succeeds and names it in `damaged_paths`. The copy answers searches correctly,
but `activate` gives `data_loss`. With `--force` the table works, but no other object is checked. The leader keeps the cell map that it has built, so only `verify` notices that loss.

**Cause.** A backup may omit each object that readers do without, and an activation requires every object of the newest snapshot.

**Options.** An activation that ignores those kinds would accept a copy that is still arriving, which `partial_copy_of_a_backup_of_registered_files_refuses_writes` forbids.
The backup's record would have to list the omitted paths. That was not built.

**Test.** `test_backup_of_a_table_that_has_lost_its_cell_map_can_be_activated` in `python/tests/test_indexed_backup.py`, an expected failure.
