# A large search fails if its only reachable owner hangs (open)

**Found by** an independent review of the code and the documents (a model). `docs/overload.md` had described it in place of a fix.

**Symptom.** A costly search of 10 ms of predicted CPU time or more fails at its deadline if an owner answers pings but not the call, and no replica answers. A smaller search reads the store, and succeeds.

**Cause.** A coordinator cannot tell a call that waits in a busy owner's queue from one that hangs. Reading the store for each queued call would multiply an overload, so `check_attempts` only hedges such a call.

**Direction of the fix.** Owners report the progress of each queued call, and the coordinator reads the store once that stops. `large_search_never_reads_the_store_while_its_silent_owners_are_reachable` then needs owners that report progress. That was not tried.

**A part is fixed.** The history check on MinIO hit this on a table of 40,000 rows: a search with `k` = 1,000 of the previous generation waited for an owner that was cut off from the store.
CPU time overstates what such a search would read. A call is now held only if the shards or files of its step have 32 MiB in the store.
`costly_search_of_little_stored_data_reads_the_store_if_its_reachable_owner_hangs` tests that.

**Test.** `large_search_is_answered_if_its_reachable_owners_hang` in `vlake-query` is an expected failure.
