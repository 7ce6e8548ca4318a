# The new rows of a pending replacement were ordered before an upsert that they survived

**Found by** an independent tester (a model).

**Symptom.** An upsert of id 7 had snapshot 5, and a pending replacement in which id 7 was new had snapshot 6. `get` returned the replacement's row first, and a search by id used the upserted vector.

**Cause.** The [record of late files](pending-append-precedes-earlier-upsert.md) skipped acknowledged writes. Every replacement is marked as one, so that deletes reach its copies, although its new rows take effect only when they become visible.

**Fix.** A replacement with pending new rows can be late too. Its copies have origins in other files, so they keep their order.

**Test.** `new_rows_of_a_pending_replacement_stay_after_an_upsert_that_has_overtaken_them`, also after a checkpoint, a compaction and an update.

**Cost.** That of a late append.
