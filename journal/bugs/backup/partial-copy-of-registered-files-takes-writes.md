# A partial copy of a table of registered files took writes

**Found by** an independent tester of the fixes to backups (a model).

**Symptom.** A table was copied file by file into a running store. A node committed to it while its log lacked the last entries.

**Cause.** Only the backup's record and the names of the data files that vlake wrote showed that later entries exist. The record sorted after the entries, and
such a table has no data file of its own.

**Fix.** The record is now `data/backup-record`, which a copy in the order of the paths, or with the log last, writes before any entry. A log that ends before the
record's entry does not open. The markers and the names of all other objects count as evidence too.

**Cost.** Two more listings before a node's first commit to a table. A log that arrives before every other object is still not recognized, because it equals that of a young table.

**Tests.** `partial_copy_of_a_backup_of_registered_files_refuses_writes` and `partial_copy_of_a_live_table_of_registered_files_refuses_writes` in `vlake-node`.
