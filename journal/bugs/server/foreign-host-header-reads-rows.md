# A node without tokens answered a foreign `Host`

**Found by** an independent tester of the known limits (a model).

**Symptom.** A GET request with `Host: rebound.example` and no `Origin`, as a page sends it after DNS rebinding, returned vectors.

**Cause.** Only `Origin` was checked.

**Fix.** Without tokens, `Host` must be an IP address, `localhost` or a name below it, or the name in `--listen` or `--advertise`. The health checks
accept any.

**Cost.** A proxy that passes another name to a node without tokens gets 403.

**Tests.** `node_without_tokens_refuses_a_foreign_host` in `crates/vlake/tests/end_to_end/security.rs`.
