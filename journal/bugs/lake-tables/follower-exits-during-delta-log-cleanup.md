# A follower exited when a cleanup of the log ran during its listing

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** It exited with "object does not exist" for a valid table.

**Cause.** A failed listing was never repeated.

**Fix.** Such a failure is final only if the next listing fails in the same way.

**Cost.** A refused source is listed twice.

**Tests.** `listing_that_fails_because_of_a_cleanup_is_repeated` in `vlake-sync`.
