# A new kind of traffic is slow until the table has learned it (open)

**Found by** the developers (models), on [a sharded table](../../sharded-live.md).

**Symptom.** Searches that are unlike the measured traffic, or have a new filter or a larger `k`, are slow on a large table and can get 429.

**Cause.** Only the conservative path keeps their recall without a measurement, and its cost is linear in the table.

**Why it is open.** [Margins](../../class-margin.md) admit queries near a class, and [urgent learning](../../search-scheduling.md) shortens the period. Neither ends it. An unmeasured effort would give up the recall.

**Test.** `wide_searches_end_within_the_deadline` in `vlake-query` is an expected failure. It shows the cost of that path. `larger_k_and_filters_are_calibrated_only_by_searches_of_their_kind` shows that such searches take it.
