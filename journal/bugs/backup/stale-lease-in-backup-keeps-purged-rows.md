# A stale lease in a backup kept purged rows there

- **Found by** an independent tester (a model).
- **Symptom.** A node on a backup was killed while it copied the table to a second location. No later backup removed a purged row from the first location.
- **Cause.** Only a GC round deleted expired leases, and none runs on an inactive table. The sweep of a backup honors every lease that it lists.
- **Fix.** A backup deletes the expired leases of its destination before it sweeps.
- **Cost.** One listing for each backup. If it finds a lease, it also writes a clock object.
- **Test.** `lease_of_a_killed_node_on_a_backup_does_not_keep_purged_rows_there`.
