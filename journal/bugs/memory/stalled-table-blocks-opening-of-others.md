# A stalled table delays the opening of others

**Found by** an independent tester (a model), in a fix that was never released.

**Symptom.** After a start, appends to a healthy table with large deletes got 503 for about 10 s.

**Cause.** Large openings take turns, and a stalled one kept its turn for 5 to 10 s.

**Fix.** It keeps it for 1.2 to 2.4 s. On a store whose large reads take longer than that, several openings can overlap again. Each further stalled table adds its own wait.

**Test.** `stalled_opening_or_listing_delays_that_of_another_large_table_only_for_seconds`, which now allows 2.9 s.
