# Two different 64-bit literals were equal in a filter

- **Found by** an independent tester of searches (a model).
- **Symptom.** `owner = 1790000000000000001 OR 1790000000000000001 IN (1790000000000000000)` returned the rows of every owner.
- **Cause.** `compare_literals` parsed both numbers as float64.
- **Fix.** Two literals without an exponent compare as decimal text, at any length. With an exponent they are floats, as in DuckDB. It costs nothing.
- **Tests.** `filters_select_the_rows_that_sql_selects`, and the generated comparison with DuckDB, which now has pairs of close literals.
