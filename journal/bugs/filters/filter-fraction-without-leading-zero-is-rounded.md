# A fraction without a leading zero was rounded

- **Found by** an independent tester of searches (a model). 081f52b has it too.
- **Symptom.** `id = .99999999999999999999` matched id 1. In DuckDB it matches nothing.
- **Cause.** The empty whole part did not parse as an integer, so the comparison used the nearest float.
- **Fix.** An empty whole part is 0.
- **Test.** `filters_select_the_rows_that_sql_selects`.
