# A write's snapshot read the alias's new table in a newly opened `Table`

**Found by** an independent tester (a model).

**Symptom.** A write went through an alias, which then changed. A new `Table` of that alias searched with the write's `snapshot`, and returned the other table's rows.

**Cause.** The snapshot named its table, but one that the object had never seen counted as no table at all.

**Fix.** The client reads the name's current table, and refuses a snapshot of any other that it does not know.

**Cost.** For that, a write's `snapshot` is a subclass of `int`, which `yaml.safe_dump` refuses. The changelog has the step.

**Test.** `test_snapshot_number_of_both_tables_is_not_guessed`.
