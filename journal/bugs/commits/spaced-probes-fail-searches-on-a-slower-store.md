# Searches get 429 on a store that has become slower

**Found by** an independent tester (a model), in a fix that was never released.

**Symptom.** After reads had risen to 0.85 s without any queue, over a quarter of the searches missed their deadline.

**Cause.** [The spacing of probes](../../congested-store.md#probes-on-a-congested-store) took every rise for a queue, so a search waited for up to two whole probes.

**Fix.** That spacing is at most 300 ms. An expiry of the fastest probe would also have ended it on a store that stays congested.

**Test.** `probes_overlap_on_a_distant_store_but_not_on_a_congested_one`.
