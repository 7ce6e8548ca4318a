# Two renamings over imported Iceberg files were neither refused nor applied

**Found by** an independent tester of the Delta and Iceberg connectors (a model).

**Symptom.** A renamed field of a struct kept its old name, and a renamed partition column was null.

**Cause.** The name mapping was used only at the top level, and a file stayed without a comparison of its partition values.

**Fix.** The mapping is followed at every depth, so the first renaming is refused as documented. Partition values are part of the identity of a file,
so the second registers the files again.

**Cost.** Renaming, dropping or widening an identity partition column registers its files again.

**Tests.** `test_renaming_of_a_nested_field_of_an_imported_file_is_refused` and `test_imported_file_gets_the_columns_that_only_its_partition_has` in
`python/tests/test_sync_iceberg.py`.
