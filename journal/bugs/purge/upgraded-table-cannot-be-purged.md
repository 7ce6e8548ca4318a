# A purge failed on files that 0.1.0 had accepted

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** A file had a string that is not UTF-8, two columns of one name, or a string above 64 KiB in a column that had become an attribute. Every purge failed.

**Cause.** The copy was validated as new input, and the upgrade had taken the long string's column for a valid attribute.

**Fix.** The validation of a copy accepts those names and values. The upgrade now [reads the values](../upgrade/upgraded-table-refuses-convertible-attributes.md), so such a
column is refused as an attribute.

**Cost.** A copy can hold a value that `columns` cannot return, as its original did.

**Tests.** `copy_keeps_values_and_names_that_new_input_must_not_have` in `vlake-table`.
