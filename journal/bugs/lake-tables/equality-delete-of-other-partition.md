# An equality delete of another partition blocked an Iceberg sync

**Found by** an independent tester (a model).

**Symptom.** A compaction did not end the refusal while any untouched partition had an older file.

**Cause.** `apply_deletes` compared the delete with the oldest file of the whole table.

**Fix.** It compares with the oldest file of the same spec and partition. Values that writers encode in several ways count as equal, and a partition of only nulls as unpartitioned, so a doubt leads to the refusal.

**Cost.** One hash for each listed file.

**Tests.** `test_equality_delete_applies_only_to_its_partition`.
