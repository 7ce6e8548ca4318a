# Searches get 429 on a store that has become slower

**Found by** an independent tester (a model), in a fix that was never released.

**Symptom.** After reads had risen to 0.85 s without any queue, over a quarter of the searches missed their deadline.

**Cause.** [The spacing of probes](../../congested-store.md#probes-on-a-congested-store) took every rise for a queue, so a search waited for up to two whole probes.

**Fix.** The spacing is undone. A bound of 300 ms came first, and passed the tester's script. But `appends_keep_their_goodput_when_they_overload_the_store` then had a refusal 1.7 s after the overload, against 0.13 s without any spacing.

**Test.** None, because the code is gone.
