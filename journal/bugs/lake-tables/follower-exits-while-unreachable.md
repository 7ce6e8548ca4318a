# `--follow` exited if an outage came before its first answer

**Found by** an independent tester of the Delta and Iceberg connectors (a model).

**Symptom.** A catalog that answered 503 at the start ended the follower. So did a 408 at any time.

**Cause.** Only errors after a first success were waited out, and 408 was no outage.

**Fix.** A follower waits out every outage.

**Cost.** A follower with a mistyped host prints warnings in place of exiting.

**Tests.** `test_follower_waits_for_a_catalog_that_is_unreachable_at_its_start` in `python/tests/test_sync_iceberg.py`.
