# A response that waits for a slow reader refuses other searches

**Found by** an independent tester (a model), in a fix that was never released.

**Symptom.** Beside a client that read large batches at 2 MB a second, 3 of 94 small batches got 429 on a node of 1 GiB. Beside a stalled reader, half did on smaller nodes.

**Cause.** A response kept all reservations of its handler while it waited for the budget of responses.

**Fix.** It keeps only what exceeds that budget. The few responses that may wait are in no budget meanwhile, as in 0.4.0-dev.

**Test.** `response_that_waits_for_a_slow_reader_releases_the_memory_of_its_handler` in `vlake`.
