# Filters on a pending attribute get 429 although permits are free (open)

**Found by** an independent tester (a model).

**Symptom.** Such searches get 429 beyond half of a node's concurrent searches.

**Cause.** They wait for the data files, so they get at most half of the permits.

**Why it is open.** Without that limit, [77% of the other searches got 429](pending-filter-blocks-other-searches.md). A permit that another search can take back was not tried.

**Test.** `filters_on_a_pending_attribute_may_take_the_permits_that_are_free` in `vlake-query` is an expected failure.
