# Imported files lacked the escaped name of an Iceberg column with a vowel sign

**Found by** an independent tester of the fixes of the clients (a model).

**Symptom.** A filter on PyIceberg's stored name of `नाम` or `½` missed the rows of imported files.

**Cause.** The [escaped name](escaped-alias-is-null-for-imported-file.md) used Rust's definitions of letters and digits, which no writer shares.

**Fix.** Each top-level column gets the names of Java's rule and of PyIceberg's, from Unicode's general categories, whichever of them the file stores.

**Cost.** A column has up to three escaped names. The test has no Java writer: it lists the names that Java's rule gives.

**Tests.** `test_each_file_has_the_escaped_names_of_pyiceberg_and_java` in `python/tests/test_sync_iceberg.py`.
