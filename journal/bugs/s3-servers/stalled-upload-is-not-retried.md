# A stalled upload was not retried

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** The network stalled for 35 s during an upload, and `ingest` exited with 1, the code of refused input.

**Cause.** The node answered the timeout of a body with 400.

**Fix.** It answers with 503, which both clients retry.

**Cost.** A client on a link below 4 KiB a second fails only after its retries.

**Test.** `stalled_body_gets_a_retryable_error` in `crates/vlake/src/server/http/body.rs`.
