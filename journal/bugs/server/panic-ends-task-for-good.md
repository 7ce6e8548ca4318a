# A panic ended a background task for good

**Found by** a reviewer (a model), by reading.

**Symptom.** The node would have stayed ready without a table's committer, GC or audits. A panic in a peer's call sent no response, and lost those of its batch.

**Cause.** Nothing observed the tasks.

**Fix.** A panic aborts the node, restarts the task or fails the call. See [the decision](../../panics.md).

**Cost.** A defect in a background task now costs a restart.

**Tests.** The module `panics` of `vlake-core`, and `panic_of_a_handler_fails_only_its_call` in `vlake-cluster`.
