# A search by id got 413 because of rows that it does not use

**Found by** an independent tester (a model).

**Symptom.** A batch of 1,000 ids with 12 rows each got 413, `more than 10000 rows have these ids`. That limit is documented only for `get`.

**Cause.** `find_query_rows` asked for all live rows of its ids, as a `get` does, and selected the last one of each afterwards.

**Fix.** The lookup has a `Selection`. With `LastLive`, it reduces its candidates to the last row of each id whenever it holds 10,000, in parts of that size. A higher limit would only have moved the refusal.

**Test.** `batch_by_id_uses_the_last_row_of_each_id_among_more_rows_than_a_get_returns` in `vlake-query`, with integer and string ids.

**Cost.** A lookup with up to 10,000 candidates does the same work as before. A larger one reads the file's record of each candidate, and its id if that is a string, within the call's deadline. That was not timed.
