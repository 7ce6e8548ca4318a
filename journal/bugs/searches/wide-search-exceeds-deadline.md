# A search of 8,192 clusters or more can take over 3 s (open)

**Found by** an independent review of the documents (a model).

**Cause.** A wide search [gets a later deadline](../recall/large-tables-miss-rare-rows.md), because it would otherwise never succeed on a large table. No fix was tried.

**Test.** `wide_searches_end_within_the_deadline` in `vlake-query` is an expected failure.
