# A resumed build could store queries from before a purge

- **Found by** an independent tester of histories (a model), from reading.
- **Symptom.** While a second purge waited for its index, a query node offered a build the queries that it had sampled before the first. A build that began between the purges
  and was resumed then would store them, and a query can be the vector of a purged row.
- **Cause.** `get_purge_epoch` was `None` both before the first purge and while any later one was not indexed.
- **Fix.** Until a purge is indexed, the epoch is the snapshot of its request. So no epoch recurs.
- **Cost.** None.
- **Test.** `build_gets_no_queries_from_before_a_purge_while_a_later_purge_is_pending` in `vlake-query`.
