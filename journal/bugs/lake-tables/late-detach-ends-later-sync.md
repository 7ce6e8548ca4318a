# A late attempt of a detachment undid a later sync

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** The first attempt of `detach_source()` was delayed in the network, and its repeat succeeded. The delayed attempt then ended a follower that had
begun after the call had returned.

**Cause.** The route ignored the idempotency key that Python sent, and the command sent none.

**Fix.** A detachment commits with its key, as other writes do, and both clients send one.

**Test.** `test_late_detachment_does_not_undo_a_later_sync` in `python/tests/test_superseded_syncs.py`.
