# Filters on a pending attribute got other searches refused

- **Found by** an independent tester of searches (a model). [The fix that answers such filters](filter-refused-until-rebuild.md) caused it.
- **Symptom.** With 150 such searches a second on 3,000 small files, 77% of the node's other searches got 429, also those of another table.
- **Cause.** Their admission counted only vector components. Searches that waited for many small files took all of the node's permits.
- **Fix.** They get at most half of the permits.
- **Cost.** They get 429 at half the concurrency.
- **Test.** `filters_on_a_pending_attribute_leave_permits_for_other_searches` in `vlake-query`.
- **Open.** The refusals leave permits unused. `filters_on_a_pending_attribute_may_take_the_permits_that_are_free` is an expected failure.
