# Searches with `exact` got other searches refused

- **Found by** an independent tester of searches (a model). 081f52b has it too.
- **Symptom.** With 150 `exact` searches a second on 3,000 files, 146 of 300 other searches got 429.
- **Cause.** They took all of the node's permits, as [filters on a pending attribute](../filters/pending-filter-blocks-other-searches.md) did.
- **Fix.** Both kinds together get at most half of the permits.
- **Cost.** `exact` searches get 429 at half the concurrency.
- **Test.** `exact_searches_leave_permits_for_other_searches` in `vlake-query`.
