# A stale backup lease stopped garbage collection

**Found by** an independent tester of the fixes to backups (a model).

**Symptom.** A paused backup renewed its lease after GC had swept its snapshot. Every later round failed, also after the lease had expired.

**Cause.** A round replayed the log from the leased snapshot, whose checkpoint was gone. It deleted expired leases only after a successful sweep.

**Fix.** A round deletes expired leases first, and ignores a lease from whose snapshot it cannot replay. Other leases still hold.

**Cost.** None.

**Test.** `lease_that_is_renewed_after_its_snapshot_was_swept_does_not_stop_garbage_collection` in `vlake-node`.
