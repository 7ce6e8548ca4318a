# A large search failed if its only reachable owner hung

**Found by** an independent review of the code and the documents (a model). `docs/overload.md` had described it in place of a fix.

**Symptom.** A costly search of 10 ms of predicted CPU time or more fails at its deadline if an owner answers pings but not the call, and no replica answers. A smaller search reads the store, and succeeds.

**Cause.** A coordinator cannot tell a call that waits in a busy owner's queue from one that hangs. Reading the store for each queued call would multiply an overload, so `check_attempts` only hedges such a call.

**Fix.** The coordinator asks the owner every 200 ms whether the call advances, through the new service `query.is_advancing.v1`. It does if it has just taken a turn or started a read, or
waits in a queue whose slices advance. The call is held only until a third of the remaining time, at most 1 s, has passed without such a report. A call to the node's own disk is judged alike.

The requests are unchanged: both nodes derive the call's key from the table, the snapshot and the vector. An owner of 6ef9239c answers the question with an error, and is waited for as before.

**Rejected.** One report for the whole node: its slices advance while this call hangs on the disk, or has been lost. An id in the request: old and new nodes could not call each other.

**Cost.** Five small messages a second for each call of a large search that takes over 200 ms. An owner that answers no report for 1 s, or runs one job for that long, makes the coordinator read the store.

**An earlier part.** The history check on MinIO hit this on a table of 40,000 rows: a search with `k` = 1,000 of the previous generation waited for an owner that was cut off from the store.
CPU time overstates what such a search would read. A call is now held only if the shards or files of its step have 32 MiB in the store.
`costly_search_of_little_stored_data_reads_the_store_if_its_reachable_owner_hangs` tests that.

**Tests.** In `vlake-query`: `large_search_is_answered_if_its_reachable_owners_hang`, `large_search_reads_the_store_once_its_owners_stop_reporting_progress`,
`large_search_never_reads_the_store_while_its_silent_owners_report_progress` and `owner_reports_progress_only_for_a_call_in_a_queue_that_advances`.
