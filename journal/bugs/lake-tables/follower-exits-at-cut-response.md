# A follower exited at one cut response of a REST catalog

**Found by** an independent tester (a model).

**Symptom.** A response without `Content-Length` was cut, or a maintenance page had status 200. `--follow` exited.

**Cause.** A body that is not JSON was a permanent error. The Rust client had the same fault for a node behind a proxy, so a command reported a failure for a write that had committed.

**Fix.** Both count as an outage, with status 502. The client parses a node's JSON response within the attempt if it has no length, and so repeats the call with its idempotency key.

**Cost.** Such a response is parsed twice. A follower whose URL names a web page prints warnings in place of exiting.

**Tests.** `test_follower_waits_for_a_catalog_that_is_unreachable_at_its_start` and `test_command_repeats_a_call_whose_response_is_cut_and_has_no_length`.
