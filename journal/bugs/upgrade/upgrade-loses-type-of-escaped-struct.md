# After the upgrade, a struct with an escaped field name had no type

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** After the first sync of a table of 081f52b, Python returned the dates in such a struct as strings.

**Cause.** The table had recorded the type with the stored field names. The new files have the source's, and two types merge to none. Only [partition
columns](upgraded-partition-columns-keep-wrong-types.md) were replaced.

**Fix.** That sync also replaces every column that was recorded with another type than its new files have.

**Cost.** None.

**Tests.** `test_struct_with_an_escaped_field_name_keeps_its_type` in `python/tests/test_sync_upgrade.py`.
