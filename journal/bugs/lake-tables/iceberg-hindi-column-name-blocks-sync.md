# An Iceberg column with a Hindi or Thai name was refused as renamed

**Found by** an independent tester of the fixes of `vlake sync` (a model).

**Symptom.** PyIceberg stores `नाम` as `न_x93Eम`, and the sync refused the file. A rewrite gave the same name.

**Cause.** vlake escaped the schema's name with Rust's character classes and compared the result. Those classes differ from Python's and Java's.

**Fix.** Each character matches itself or its escape sequence, also one of UTF-16 code units. That form follows from Java's strings; no Java writer was run.

**Cost.** None.

**Tests.** `test_names_outside_ascii_are_mapped_back` in `python/tests/test_sync_iceberg.py`.
