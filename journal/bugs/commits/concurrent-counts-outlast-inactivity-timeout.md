# Concurrent counts outlast the inactivity timeout (open)

**Found by** an independent tester (a model), in a fix that was never released.

**Symptom.** Of 60 counts on a hung file, 34 had no response after 70 s.

**Cause.** A count that waits for memory behind stalled ones reports no silence. That wait also counted as progress, so each wave had three times the timeout of the one before.

**Fix.** In part: a wait earns no more than one timeout. The counts still end in waves.

**Test.** `wait_before_the_first_request_earns_no_time`. The waves have none.
