# An annotation that does not apply to its physical type refused a Parquet file

**Found by** an independent tester (a model).

**Symptom.** A file with `TIMESTAMP` on 12 fixed bytes in any column was refused with "footer is malformed". The specification says to ignore the annotation.

**Cause.** The `parquet` crate fails while it builds the schema.

**Fix.** After such a failure, `inspect/annotations.rs` gives each column to the library as a schema of its own, so vlake has no table of the valid pairs. It removes the annotations of the refused columns from a copy of the schema's bytes, and decodes the footer with that schema.
The column then has its physical type.

**Rejected.** Removing every annotation that the library refuses. A decimal with too many digits for its type, or a timestamp whose two annotations disagree, would read as a plain integer. Those stay malformed.

**Cost.** None for other files. Such a file's schema is parsed about five times at each read of its footer.

**Tests.** `test_annotation_that_does_not_apply_to_its_physical_type_is_ignored` and `test_contradictory_annotation_is_not_ignored`.
