# Concurrent samples exceeded the memory limit

**Found by** an independent tester of limits and guards (a model).

**Symptom.** 128 calls of `sample?limit=1000` took a node of 512 MiB to 1,532 MiB.

**Cause.** A sample reserved nothing, and its response was counted only after it had been built.

**Fix.** A sample reserves its rows and its read buffers as a `get` does, and holds them until its response is sent.

**Cost.** A sample that gets no memory within 2 s gets 429. Its response has no `Content-Length`.

**Tests.** `concurrent_samples_stay_within_the_limit` in `crates/vlake/tests/end_to_end/memory.rs`.
