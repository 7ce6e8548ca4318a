# A purge left the file index of a released write

**Found by** an independent tester of backups and purges (a model).

**Symptom.** A deferred append was flushed while no index node ran. After a purge, its `.file-index` still had the erased row.

**Cause.** A released write gets new file ids, and the purge removes those. The void ids kept their file indexes until a generation covered them.

**Fix.** The file index of an id that is void in the oldest snapshot is garbage. No reader uses it.

**Cost.** None.

**Tests.** `purge_deletes_the_file_index_of_a_released_write` in `vlake-node`.
