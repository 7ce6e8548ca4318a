# An invalid token file put a token in the log

**Found by** an independent tester (a model).

**Symptom.** After the file became an array of plain tokens, the error quoted the first, which was still valid.

**Cause.** Serde's errors quote the value, variant or field name that they refuse.

**Fix.** The error keeps the kind of the problem, what was expected, and the position.

**Cost.** A misspelled field is found by its line and column.

**Tests.** `invalid_entry_is_named_with_its_field` in `vlake`.
