# A node exited when the store throttled its start

**Found by** an independent tester of histories (a model), as a lead. A node exited after `SlowDownWrite` from a MinIO server that had just restarted.

**Cause.** The check of the store repeated a request for 3 s, and such a server refuses writes for about 15 s.

**Fix.** The check is repeated for up to a minute after status 429 or 503. Other errors still end the start after 3 s.

**Test.** `check_of_the_store_waits_for_up_to_a_minute_of_throttling`.
