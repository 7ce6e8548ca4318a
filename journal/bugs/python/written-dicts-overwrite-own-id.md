# A written result overwrites the table's own `id` or `file` (open)

**Found by** an independent tester (a model).

**Symptom.** A table has `id_column="key"` and its own column `id`. An update with the dicts or the data frame of a read stored the key as `id`, and the row's position as `file` and `row`. So did an append of an Arrow result whose keys were replaced.

**Cause.** Every result has those fields, and only Arrow marks them.

**Fixed in part.** An Arrow result whose field differs from the id column is refused. Dicts and data frames are [recognized](written-export-overwrites-columns.md) by a `file` that the table has written.

**Why the rest cannot be fixed.** It takes a result whose rows are all in registered files, or whose `file` and `row` the caller has dropped. Such a result is also plain input:

| The rows | As a result, they must | As plain input, they must |
| --- | --- | --- |
| `{"key": 0, "id": 0, "title": "a"}` | leave the column `id` | set `id` to 0 |
| `{"id": 0, "file": "part-0.parquet", "row": 3}` | leave the columns `file` and `row` | record where the row came from |

The client gets equal objects in both cases, on equal tables.

**Tests.** `test_result_with_new_keys_stores_no_old_key`. `test_update_with_the_dicts_of_a_read_keeps_the_own_id` is an expected failure.
