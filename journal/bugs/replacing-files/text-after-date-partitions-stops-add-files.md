# `add-files` stopped at a text partition after dates

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** With the undeclared attribute `day`, a load in several commits stopped at `day=unknown`, and so did each rerun.

**Cause.** The [fix for padded months](padded-month-partitions-stop-add-files.md) told only integers from text. A date counted as text.

**Fix.** In both clients, the first commit has one file for each type that the partitions of such an attribute suggest. The node thus infers what one
commit would give. It had also inferred no type from only integers and dates, because it tried only the types that some value suggests. It now tries
`string` last for a column that has a partition other than an integer.

**Cost.** None.

**Tests.** `test_add_files_infers_a_string_from_dates_and_other_partitions` in `python/tests/test_commands.py`,
and `test_partition_attribute_is_inferred_over_all_commits` in `python/tests/test_bulk_load.py`.
