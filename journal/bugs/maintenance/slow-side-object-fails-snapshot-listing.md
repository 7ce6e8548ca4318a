# A slow side object and one retried request failed a listing of snapshots

- **Found by** an independent tester of the catalog's fixes (a model). A regression of [the listing's memory bound](../memory/large-deletes-make-tools-exceed-memory-limit.md), in no release.
- **Symptom.** Reads of side objects took 2.5 s, and 3% of the log requests got 503. Three of four listings failed with "timed out after 2s".
- **Cause.** The listing zipped the stream of entries with that of their write times. While it waited for an entry, it did not poll the requests for write times.
  Their retries could not start, but their timeouts ran.
- **Fix.** Both streams are collected concurrently.
- **Cost.** 16 bytes of memory for each listed snapshot.
- **Test.** `slow_side_object_causes_no_timeout_of_other_requests_in_a_listing` in `vlake-catalog`.
