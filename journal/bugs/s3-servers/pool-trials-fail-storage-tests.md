# The trials of MinIO's pools failed two storage tests

**Found by** a run of the MinIO tests, in which each failed once. The causes are from reading.

| Test | Failure | Change |
| --- | --- | --- |
| `minio_keeps_the_contract` | A listing of the root had an object in `_checks`, where the trials write. | On MinIO, its listings ignore `_checks`. |
| `minio_keeps_every_entry_that_is_probed_during_its_put` | A read met a connection that MinIO had closed, as it does after a trial. | It uses the store limiter, which repeats the request, as a node does. |

An independent reviewer (a model) judged both as strict about entries and ordinary paths.

A cancelled put did leave the objects of its trials. A trial now runs to its end, and the first test again fails if a temporary object stays in `_checks`.

**Test.** `minio_keeps_no_trial_object_of_a_cancelled_put`.
