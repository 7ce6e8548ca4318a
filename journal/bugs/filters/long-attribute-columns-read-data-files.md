# Attribute columns of rows with long values are read from the data files (open)

- **Found by** the model that [bounded the memory of attribute columns](../memory/attribute-columns-exceed-memory-limit.md), as a cost of that fix.
- **Symptom.** A search whose `columns` are all attributes reads data files if its results have over 512 KiB of long attribute values and the node lacks that memory, even if it requests only a short attribute.
- **Cause.** Each candidate holds all attributes of its row or none. If `try_reserve_attributes` fails, the request takes none from the index.
- **No fix was tried.**
- **Test.** `attribute_columns_of_rows_with_long_values_need_no_data_file` in `vlake-query`, an expected failure.
