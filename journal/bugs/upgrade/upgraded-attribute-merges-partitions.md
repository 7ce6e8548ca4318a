# After an upgrade, the partition `01234` still merged with `1234`

- **Found by** an independent tester of operations (a model).
- **Symptom.** An earlier release inferred an integer attribute from `tenant=1234`. After the upgrade, `tenant=01234` was registered, and `tenant = 1234` returned both tenants.
- **Cause.** Format version 2 did not record whether a type was declared, so each of its attributes counts as declared.
- **First fix, removed.** A registration compared its paths with those of all files, and refused a second notation of a value. It did not see rows that `ingest` had
  converted, concurrent or pending registrations, or removed files, and it read the whole file list.
- **Fix.** [The upgrade](../../format-4.md) marks each attribute of a table from before version 3 as inferred, unless the table's creation declared its type. The rule for
  inferred integers then refuses `01234`, in `apply` and in `ingest`.
- **Cost.** A type that was declared later by `set-attributes` must be declared again before a partition like `month=06` is accepted.
- **Limit.** Rows that an earlier release has already read as one integer stay so until the attribute's type is set to `string`.
- **Tests.** `test_load_refuses_two_notations_of_an_inferred_integer`, `upgrade_marks_the_attribute_types_of_format_version_2_as_inferred` and
  `inferred_integer_with_a_padded_partition_refuses_only_registrations`.
