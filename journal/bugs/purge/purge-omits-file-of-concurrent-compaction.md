# A purge did not list the registered file of a concurrent compaction

**Found by** an independent tester of histories (a model). 081f52b has it too.

**Symptom.** A replacement copied a file with a deleted row to a registered one while a purge ran. The purge ended with no entry in `registered_files`, although that file held the row.

**Cause.** Of the files that were added after its start, a purge inspected only the copies of other purges.

**Fix.** It inspects every registered file too.

**Cost.** A purge reads the ids of the files that are registered during its call.

**Test.** `purge_lists_the_registered_file_of_a_concurrent_compaction`.
