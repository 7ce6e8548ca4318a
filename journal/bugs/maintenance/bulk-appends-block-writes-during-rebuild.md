# Bulk appends that waited for a rebuild kept their body memory

**Found by** an independent tester of limits and guards (a model).

**Symptom.** While four appends of 72 MB waited for a rebuild, an idle node answered 429 to appends, deletes and batches on another table.

**Cause.** The reservation of a body lasted until the response, although the body is freed when its rows are saved.

**Fix.** The buffer of an append or an upsert owns its reservation. The reservation ends when the buffer is freed, and at the latest with the
response.

**Cost.** Two allocations for each body above 8 KiB.

**Tests.** `bulk_append_that_waits_for_a_rebuild_holds_no_body_memory` in `crates/vlake/tests/end_to_end/memory.rs`.

**Limits.** A write that waits for room before its commit still holds its rows, because a fenced commit stages them again.
