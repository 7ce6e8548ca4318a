# A Python sync or backup that outlasted `timeout` reported that it did nothing

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** A first sync returned `is_changed=False` and 0 added files. The rows were right.

**Cause.** The client closed the connection of the attempt that did the work, and returned the response of its repeat.
[The same bug of the command line](../commits/repeated-call-reports-no-work.md) had been fixed only there.

**Fix.** The connections of these calls stay open after a timeout. If the repeat has found nothing to do, the client returns an earlier response that reports work.

**Cost.** Such a call returns up to 10 s after its repeat if an earlier attempt's node is paused.

**Limit.** The client waits for a readable socket, and a TLS 1.3 session ticket makes a new connection readable. An attempt that is the first request of such a
connection is still abandoned at its timeout.

**Test.** `test_call_that_outlasts_the_timeout_reports_its_work` in `python/tests/test_superseded_syncs.py`.
