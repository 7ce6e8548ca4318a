# After a failed upgrade, a restore was activated during its copy and lost a write

**Found by** an independent tester (a model).

**Symptom.** A table of 081f52b lacked a data file, so it was not upgraded. Its backup was restored by the documented steps, with the log last. An append upgraded the partial copy and got 200, and the rest of the copy overwrote its entry.

**Cause.** The upgrade list named the table for good. Only an activation record told a later restore from the listed table, and a failed upgrade writes none.

**Fix.** The list records the stamp of each table's first log entry, and a table is activated automatically only while that entry has it. A restore deletes the directory, so it changes the stamp.
The last entry, which the tester proposed, would need a search for each table's head, and a missing object or entry that is put back must still lead to the upgrade.

**Cost.** One lookup for each table when the list is written. A table whose first entry is restored, or whose store is moved, before its upgrade needs `vlake activate`.

**Test.** `table_that_is_restored_after_a_failed_upgrade_is_not_activated_automatically`.
