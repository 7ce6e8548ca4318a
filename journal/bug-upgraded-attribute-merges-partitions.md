# After an upgrade, the partition `01234` still merged with `1234`

- **Found by** an independent tester of operations (a model).
- **Symptom.** An earlier release inferred an integer attribute from `tenant=1234`. After the upgrade, `tenant=01234` was registered, and `tenant = 1234` returned both tenants.
- **Cause.** Format version 2 did not record whether a type was declared, so each of its attributes counts as declared.
- **Fix.** If a table's first file is from before format version 3, also after its removal, a registration is refused if it gives an integer attribute a second notation of a value. The error says
  how to make the attribute a string. The check runs before the commit, so log entries replay as before.
  An independent tester of that fix (a model) merged `07` and `7` with one `add-files`, whose commits are concurrent. The command now puts one such pair of
  each attribute into its first commit.
- **Not built.** Counting every old attribute as inferred would refuse `month=01` in a declared integer, which the earlier release documents.
- **Cost.** Such a registration reads the table's file records if the column has a partition with leading zeros. A type that was declared before the upgrade cannot get both notations either.
- **Limit.** The stored state does not tell the two kinds of attribute apart, so only paths can be compared. The check does not see rows that `ingest` has converted, or a concurrent or
  pending registration other than that pair, or removed files. Setting the attribute's type to `string` avoids all of these.
- **Test.** `integer_attribute_of_format_version_2_refuses_a_second_notation_of_a_partition` in `vlake-node`.
  `second_notation_is_refused_after_all_old_files_were_replaced` checks a table without an old file.
  `test_load_refuses_two_notations_of_an_inferred_integer` passes for `add-files` and is an expected failure for `ingest`. That command converts the partitions
  itself, and the API does not tell it whether a type may have been inferred by an earlier release.
