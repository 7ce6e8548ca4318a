# A lookup got 413 for ids with one live row each

- **Found by** an independent tester of histories (a model).
- **Symptom.** After 30 upserts of the same 10,000 ids, `get` answered "more than 10000 rows have these ids".
- **Cause.** The id index keeps replaced rows until a merge, and the lookup limited its candidates before it applied the deletion vectors.
- **Fix.** At that limit it applies the deletion vectors and goes on. Only live rows count against the limit of the response.
- **Test.** `get_finds_the_live_row_among_any_number_of_deleted_rows_of_its_id`.
