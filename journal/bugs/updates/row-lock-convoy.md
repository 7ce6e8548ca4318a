# One conflict blocked the updates of all other rows

**Found by** an independent tester (a model). A design review (a model) added that a cancelled call kept its lock, and that each waiter waited for a lock's whole timeout, however old it was.

**Symptom.** With the latency of S3, 60 updates a second of distinct ids took 0.37 s each. After 12 updates of one row had arrived together, over half of the later ones took over 3 s, and the table did not recover while the load went on.

**Cause.** The lock covered the table. Each lock rejected all updates in flight, and each rejection counted toward a lock of their own.

**Fix.** [Locks cover rows](../../row-locks.md). Only a change of a write's own rows counts as a conflict. Dropping a call releases its lock, and a timeout runs from when the node first saw the lock.

**Cost.** Two new operations, and the locked rows in the state while a lock is held.

**Tests.** `conflicts_on_one_row_do_not_delay_the_updates_of_other_rows`, `cancelled_update_releases_its_lock` and `lock_of_a_crashed_writer_delays_only_its_rows_and_only_until_its_timeout`. The last replaces
`lock_of_a_crashed_writer_is_replaced`, whose lock had no rows. In the tester's script, none of the 1,800 later updates now takes over 3 s.
