# The key of a written result covered its metadata

**Found by** an independent tester (a model).

**Symptoms.** A keyed load of a scan could not be resumed with a later scan of the same rows. A keyed append of a scan's `id` and `vector` by the package of 6ef9239c could not be repeated by the new one. Both got 409.

**Cause.** The load's digest covered the `snapshot` in the schema's metadata. The request had the marks of the result's fields, which the earlier package did not set.

**Fix.** The digest leaves out the metadata of a result, and a write removes the marks.

**Cost.** A write of one request still has the snapshot, as in 6ef9239c, so its repeat needs a read of that snapshot. A stopped load of a result by that package has another digest, and gets 409.

**Tests.** `test_load_of_a_result_is_repeated_with_a_later_read` and `test_keyed_write_of_a_result_is_repeated_without_the_marks_of_its_fields` in `python/tests/test_written_results.py`.
