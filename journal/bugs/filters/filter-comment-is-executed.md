# A filter comment that started with `/*!` was executed

- **Found by** an independent tester of searches (a model).
- **Symptom.** `tenant = 'acme' /*! OR tenant = 'other' */` returned the rows of both tenants.
- **Cause.** The tokenizer's generic dialect expands MySQL's hints.
- **Fix.** The tokenizer uses DuckDB's dialect, and a number with the suffix `L` is refused. A name with `@` or `#` now needs the double quotes that the guide always asked for.
- **Tests.** `filters_select_the_rows_that_sql_selects` and `errors_name_the_position_and_the_cause`.
