# A date literal with a time or an offset selected another day than DuckDB

- **Found by** an independent tester of searches (a model).
- **Symptom.** `day = CAST('2024-05-02T00:00:00+02:00' AS DATE)` matched May 1, and `day >= '2024-05-01 12:00:00'` omitted May 1.
- **Cause.** A cast converted to UTC before it took the day, and a string was compared with a date as an instant.
- **Fix.** A date is the day that its text names. In an `IN` or a `BETWEEN` that also has a timestamp, the strings are timestamps, because
  DuckDB gives all operands one type.
- **The same mistake elsewhere.** DuckDB 2.0.1 ignores the offset of a `TIMESTAMP` literal, and rounds a `TIMESTAMP(p)`. vlake applied the
  offset and ignored `p`. Either reading of the offset is a guess, so both forms now get 400. `array_contains(list, NULL)` gets 400 too:
  DuckDB gives false for an empty list and null for others, where vlake gave null for all.
- **Kept.** A plain string with an offset is that instant for every timestamp attribute, as the guide's example says.
- **Tests.** `filters_select_the_rows_that_sql_selects`, `errors_name_the_position_and_the_cause`, and the generated comparison with DuckDB.
