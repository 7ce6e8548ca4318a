# Python's `follow` raised when another Iceberg table got the name

**Status.** Closed by [binding a table to its source](../../source-binding.md), which replaces the mechanism and the tests that are described below.

**Found by** an independent tester of the fixes of the clients (a model).

**Symptom.** After the source was created again, or a staged table was renamed to its name, `follow` raised `ValueError: Table UUID does not match`.

**Cause.** `Table.refresh` of PyIceberg 0.12 refuses another UUID. The earlier test had a mock of that method.

**Fix.** After that error, the client loads the table from the object's catalog by name.

**Cost.** Each later poll asks the catalog twice.

**Test.** `test_python_follower_follows_each_table_that_gets_the_name` in `python/tests/test_sync_iceberg.py`, with a SQL catalog.
