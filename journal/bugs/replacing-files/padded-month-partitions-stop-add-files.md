# Zero-padded partitions stopped `add-files` halfway

**Found by** an independent tester of the fixes to the clients (a model).

**Symptom.** With the undeclared attribute `month`, a load of `year=2023/month=11` to `year=2024/month=02` in several commits stopped at `01`,
and so did each rerun. The error advised the type string, which breaks `month = 11`.

**Cause.** The first commit inferred an integer from its own files. Since the fix for `01234` and `1234`, an inferred integer refuses `01`.

**Fix.** If the partitions of an attribute without a type are partly integers, both clients first commit a file with a text value. The type
is then string, as with one commit or with `ingest`. If an earlier load has inferred an integer, the error names both types that can be declared.

**Cost.** One more commit, and in Python one more request. To filter padded months as numbers, declare the attribute as an integer; the
last release inferred that.

**Tests.** `add_files_infers_a_partition_attribute_over_all_its_commits` in `crates/vlake/tests/end_to_end/loads.rs`, and
`test_partition_attribute_is_inferred_over_all_commits` in `python/tests/test_bulk_load.py`.
