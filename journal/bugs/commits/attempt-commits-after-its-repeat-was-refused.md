# A delayed attempt can commit after its keyed repeat was refused (open)

**Found by** an independent tester (a model), in the code.

**Symptom.** A keyed write gets no response. Its repeat gets 400 or 413, which says that nothing was committed. The cause of the refusal ends, and the first attempt then arrives and commits.

**Cause.** A refusal leaves no record, and a node cannot tell a delayed first attempt from a later repeat: both have the same bytes.

**Fixed in the clients.** They know which attempts had no response. After one, they no longer report a refusal as final: Python raises `NoResponseError`, and a command exits with 3. Both name the refusal.
`test_refusal_after_an_unanswered_attempt_is_no_definite_failure` shows that. The write itself can still commit.

**Options for the node, none built.**

| Option | Why not |
| --- | --- |
| Commit each refusal under its key | A job that corrects the cause and sends its key again would be refused for 24 hours, as would Python's fallback from one request to a load. Each invalid request would cost a commit. |
| A refusal fences the attempts that have read an earlier head | It misses the usual case, in which the attempt waits in a proxy or in the socket of a paused node. |
| A call that revokes a key, or a number in each attempt | Either works, but only for clients that use it. |

**Test.** `test_delayed_attempt_does_not_commit_after_its_repeat_was_refused`, an expected failure.

**Why the node alone cannot end it.** These two histories give it the same requests in the same order:

| Step | A delayed attempt | A corrected job |
| --- | --- | --- |
| 1 | The client sends the write, which a proxy holds | |
| 2 | Its repeat arrives, and gets 400 | The write arrives, and gets 400 |
| 3 | An operator ends the cause | An operator ends the cause |
| 4 | The first attempt arrives, and must not commit | The job sends the write again with its key, and it must commit |
