# After an upgrade, the partition `01234` still merged with `1234`

- **Found by** an independent tester of operations (a model).
- **Symptom.** An earlier release inferred an integer attribute from `tenant=1234`. After the upgrade, `tenant=01234` was registered, and `tenant = 1234` returned both tenants.
- **Cause.** Format version 2 did not record whether a type was declared, so each of its attributes counts as declared.
- **First fix, removed.** A registration compared its paths with those of all files, and refused a second notation of a value. It did not see rows that `ingest` had
  converted, concurrent or pending registrations, or removed files, and it read the whole file list.
- **Fix.** [The upgrade](../../format-4.md) marks each attribute of a table from before version 3 as inferred, unless the table's creation declared its type. The rule for
  inferred integers then refuses `01234`, in `apply` and in `ingest`.
- **Cost.** A type that was declared later by `set-attributes` must be declared again before a partition like `month=06` is accepted.
- **Second fix.** Partitions that an earlier release had already merged stayed so. The upgrade to version 5 reads the file list for each inferred integer attribute with a padded partition.
  If two paths have different notations of one value, the attribute becomes a string, as a current release would have inferred, and the index is rebuilt. A filter that compares it with a number then gets 400, until
  the type is declared. Converting every attribute with a padded partition was rejected: it would break the filters on `month=06`, which are right.
- **Limit.** The partitions that `ingest` has converted [stay merged](ingested-partitions-stay-merged.md).
- **Tests.** `test_upgrade_separates_the_partitions_that_an_earlier_release_has_merged`, on a table of 081f52b before and after its upgrade by 6ef9239c,
  `test_load_refuses_two_notations_of_an_inferred_integer`, `upgrade_marks_the_attribute_types_of_format_version_2_as_inferred` and
  `inferred_integer_with_a_padded_partition_refuses_only_registrations`.
