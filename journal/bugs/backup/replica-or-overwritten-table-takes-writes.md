# A lagging replica, and a table that a copy overwrites, take writes (open)

**Found by** a review of the documented limits (a model). An independent tester (a model) suspected from the code that a creation succeeds while a restore has copied `data/` and no entry.

**That lead does not repeat.** A creation lists the table's five directories first, and is refused if they have an object and no log. `creation_is_refused_once_a_copy_has_brought_any_object_that_the_table_manages`
copies each object of a table by itself. What remains is a creation before the copy has written to those directories. The copy then overwrites a table in use.

**Symptom.** A write is acknowledged, and the copying tool or the replication then replaces its entry. A node that has read that entry gives `data_loss`.

**Why no fix is possible.**

- *A copy over a table.* Take one history in which a table is created and written, and one in which a tool starts a copy just after that write. They are equal up to the acknowledgment, which the first requires.
  The tool then puts without a condition. A prefix of the log for each activation would keep the entry's bytes, but two tables would have one name, and one of them would not be read.
- *A replica.* One that keeps the bucket's name, the timestamps and the ETags, and lacks the last commit, gives each response that the original gave before that commit. Then it had to take a write.
  Only the endpoint differs, and the nodes of one store may use several. MinIO's deployment id is in each upload's id, and would differ. But other servers have none, the records of existing tables lack it, and a failover to a complete replica would need a command for each table.

A copied `write-token` could refuse a creation slightly earlier. But a creation that is killed leaves a token without a record too, and must not block the name.

**Tests.** `table_that_is_created_before_a_copy_over_it_keeps_its_writes` and `replica_that_keeps_all_metadata_and_lacks_the_last_entry_takes_no_commit` are expected failures.
