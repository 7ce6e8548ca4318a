# The restore of a dropped table reported success and restored nothing

- **Found by** an independent tester (a model).
- **Symptom.** A backup was copied into the directory of its dropped table. `activate` printed that the table was active, calls got 404, and GC deleted the copied files.
- **Cause.** A dropped table's log stays, and a backup's log is a prefix of it. `activate` returned the number of the drop.
- **Fix.** It refuses a log that ends with a drop, and names the steps of a restore. The manual's first step covers dropped tables.
- **Wrong guess.** Refusing only a log that is active already is not enough: a plain copy overwrites the write token, so the log is inactive, like that of a dropped table in a copied store.
  That one must be activated before its name can be used again. So an inactive log passes if none of the dropped table's objects is left, and otherwise needs `--force`.
- **Cost.** In a copied store, the name of a table that was dropped within its retention needs `vlake activate --force`.
- **Test.** `activation_after_a_copy_into_the_directory_of_a_dropped_table_fails`.
