# A written result overwrites the table's own `id` (open)

**Found by** an independent tester (a model).

**Symptom.** A table has `id_column="key"` and its own column `id`. An update with the dicts or the data frame of a read stored the key as `id`. So did an append of an Arrow result whose keys were replaced.

**Cause.** Every result has a field `id`. Only Arrow marks it as one, and it was dropped only if it equaled the id column.

**Fix.** An Arrow result whose field differs from that column is refused. Dicts and data frames look like plain input, in which `id` may equal the key, so they stay open.

**Tests.** `test_result_with_new_keys_stores_no_old_key`. `test_update_with_the_dicts_of_a_read_keeps_the_own_id` is an expected failure.
