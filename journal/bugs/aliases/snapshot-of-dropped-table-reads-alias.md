# Python read a dropped table's snapshot from the alias that had taken its name

**Found by** an independent tester (a model).

**Symptom.** `media` was dropped and became an alias of `media-v2`. `scan(snapshot=write.snapshot)` on the old object returned an earlier snapshot of `media-v2`.

**Cause.** For a snapshot of the table that the object had seen last, `TableHistory.find_table` bound the read to no table. After the node's 404, the transport resolved the name again.
A plain number had the same fault, because only the responses through an alias were recorded.

**Fix.** Such a read is bound to the snapshot's table, and the numbers of all responses are recorded. The read raises `TableNotFoundError`.

**Cost.** One dict entry for each of the last 4,096 snapshots of a table object, and no request. A number that both tables have returned for that object means the later one.

**Test.** `test_snapshot_of_a_dropped_table_does_not_read_the_alias_of_its_name` in `python/tests/test_aliases.py`.
