# Many costly searches get 429 on a sharded table, and slow the others (open)

**Found by** the developers (models), on [a sharded table](../../sharded-live.md#faults-and-costly-searches).

**Symptom.** Searches with `k` = 1,000 or a filter on the id take seconds or get 429. A filter on the id raised the others' p99 from 28 to 44 ms in one run.

**Cause.** They share one CPU budget. The effect of the filter was not profiled.

**Why it is open.** [Their scheduling](../../search-scheduling.md) and [a separate memory budget](large-k-times-out-calibrated-searches.md) have reduced the effect on other searches, but not their own cost.

**Test.** None. The symptom is CPU time on saturated nodes, which a simulated clock does not measure.
