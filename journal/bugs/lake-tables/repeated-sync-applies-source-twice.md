# A sync whose response is lost can apply its source twice

**Status.** Closed by [binding a table to its source](../../source-binding.md), which replaces the mechanism and the tests that are described below.

**Found by** an independent tester (a model), as a lead in the [fix of late syncs](late-sync-by-file-returns-deleted-row.md).

**Symptom.** A client syncs one source, and the response is lost after the commit. Another client syncs a second source. The first client repeats its request, and the table
returns to the first source, with rows that the second lacks. The documents promise that a repeated sync commits nothing, and that Python applies a write at most once.

**Cause.** The repeat answers `is_superseded`, whether or not the first attempt has committed. The client then calls again with the new snapshot.

**Why it is open.** No fix was tried. The client must repeat a call that has taken no effect, and cannot tell the two cases apart. An idempotency key would not suffice,
because a sync that changes nothing commits none. The table always equals the source of the call that committed last, and clients that sync one Delta directory are not affected.

**Test.** `test_call_whose_response_is_lost_does_not_apply_its_source_twice` in `python/tests/test_superseded_syncs.py` is an expected failure.
