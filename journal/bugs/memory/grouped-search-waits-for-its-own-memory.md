# A grouped search waited for its own reservation

**Found by** an independent tester (a model). It came with the fix of [another refusal](long-row-refuses-grouped-searches.md).

**Symptom.** An idle node of 256 MiB gave 429 to each repeat of a search whose group keys had 20 KB in a third of the rows.

**Cause.** The request reserved memory for its attributes, found that they did not fit, and then waited for the memory of its keys. The two together exceeded the budget.

**Fix.** It releases the first reservation, because it omits the attributes from then on. It is then in the same state as a request that never got that reservation.

**Rejected.** Subtracting the first reservation from the capacity. The search would get 413 on an idle node, and succeed on a busy one.

**Cost.** None.

**Test.** `test_grouped_search_does_not_wait_for_its_own_reservation`.
