# An annotation that does not apply to its physical type refuses a Parquet file (open)

**Found by** an independent tester (a model).

**Symptom.** A file with `TIMESTAMP` on 12 fixed bytes in any column is refused with "footer is malformed". The specification says to ignore the annotation.

**Cause.** The `parquet` crate fails while it builds the schema. `decode_footer` would have to remove the annotation from the Thrift bytes first. That was not attempted.

**Tests.** `test_annotation_that_does_not_apply_to_its_physical_type_is_ignored`, as an expected failure.
