# Searches still fail after a stall of MinIO has ended (open)

**Found by** an independent tester of the catalog's fixes (a model).

**Symptom.** MinIO was unresponsive for 8 s during searches of 12 tables. Searches got 503 for another 2 to 12 s on idle cores, and for up to 28 s on busy ones.

**Probably a regression.** In one run before [the bound on abandoned reads](bug-paused-minio-exceeds-memory-limit.md), all 825 searches succeeded. Both versions
of that bound have the bug.

**Cause.** Not confirmed. After the stall, the node sends up to 1,500 requests a second, against 130 normally. Most are reads of log entries, which then miss
their timeout of 2 s. The tester's proxy may amplify that.

**No fix was tried.**

**No test.** The case depends on load and timing.
