# `Vlake-Id-Format: string` left the id in `columns` a number

**Found by** an independent tester (a model).

**Symptom.** With `columns: ["*"]`, a row had `"id": "9007199254740993"` and `"columns": {"id": 9007199254740993}`, which JavaScript reads as another row's id.

**Cause.** The server formatted only the field `id`. The columns are finished JSON text by then.

**Fix.** `IdFormatter` also quotes the member of the table's id column. Other integers stay numbers, even if they equal the id. `column_types` still has the stored type.

**Test.** `test_id_column_among_the_columns_is_a_string_too` in `python/tests/test_ids.py`.

**Cost.** With that header, each row's columns are parsed once, and held twice until they are sent if they have the id.
