# Counts never succeed on a store with slow cold objects

**Found by** an independent tester (a model), in a fix that was never released.

**Symptom.** Each data file was readable 4 s after its first request. Every repeat of a count got 503, where the count had succeeded before the inactivity timeout.

**Cause.** The latency came from the second repeat of the stalled read, which found its object cached.

**Fix.** The first repeat counts if it ends within 10 s in two measurements in a row, so the third call succeeds. Two short outages within 10 minutes look the same, and lengthen the timeout to at most 20 s.

**Test.** `third_call_succeeds_if_the_first_read_of_each_object_exceeds_the_timeout`.
