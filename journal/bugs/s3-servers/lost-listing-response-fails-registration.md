# A lost response failed a registration, and throttling hid a lake table

**Found by** the history check on MinIO with four drives: two replacements on healthy nodes got 503, "listing did not complete before its deadline".

**Cause.** The [listings above a store or a source](../replacing-files/add-files-below-delta-root-returns-deleted-rows.md) bypassed the store limiter, so a silent one
was never hedged. Their own loop of three attempts could not tell a denied listing from a throttled one, and then accepted the files of a Delta table.

**Fix.** They go through a `LimitedStore`, and the loop is gone. Only a failure that the limiter does not repeat counts as a denial.

**Cost.** At its start, a node sends eight `HEAD` requests to the root of each bucket, which may be denied.

**Tests.** `python/tests/test_enclosing_tables.py`, and `guarantees_hold_under_faults_on_minio`.
