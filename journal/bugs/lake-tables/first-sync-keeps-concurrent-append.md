# A following table kept a row that was appended during its first sync

**Found by** an independent tester of the Delta and Iceberg connectors (a model).

**Symptom.** Both calls succeeded. Searches returned a row that the source lacks, and the table refused its deletion.

**Cause.** Only the plan looked for appended files. The commit compared the version of the source alone.

**Fix.** The commit names the snapshot that it was planned on, and `apply` rejects it after any later or pending write. The sync then plans again, and
finds the appended file.

**Cost.** Two new fields in format version 3. A first sync validates its files again if a registration or a delete comes in between.

**Tests.** `append_during_the_first_sync_refuses_it` in `vlake-sync`. `source_change_conflicts_with_every_write_after_its_planned_snapshot` in
`vlake-catalog`.
