# The purge of a table that never had a row did not end

- **Found by** an independent tester of histories (a model), from reading.
- **Symptom.** On a table that had only had null vectors and deletes, and had a generation, a purge stayed in the phase `rebuild`.
- **Cause.** Tombstones cause a generation, and retire through it. The table then counted as empty, and an empty table began no build, although the purge waited for one.
- **Fix.** A requested rebuild always begins if the table has a generation.
- **Cost.** None.
- **Test.** `purge_and_rebuild_end_on_a_table_with_a_generation_and_no_rows` in `vlake-node`.
