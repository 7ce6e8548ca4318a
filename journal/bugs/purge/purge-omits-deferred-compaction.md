# A purge did not list a concurrent deferred compaction

**Found by** an independent tester of the core's fixes (a model). 081f52b and f488cb4 have it too.

**Symptom.** A registered file with a deleted row was compacted with `defer=true` while a purge rewrote an appended file. `registered_files` had only the
compaction's input, although the output had the row too.

**Cause.** Each part inspected only visible files, and moved its cursor past the pending ones. Only `start_purge` flushes pending writes.

**Fix.** A part inspects pending registered files too. Their deleted rows are known from their commit on, so the purge need not end their deferral. A released
write has new file ids, so a later entry of `registered_files` replaces an earlier one with its path.

**Cost.** A purge reads the ids of the files that a deferred load registers during its call.

**Test.** `purge_lists_the_concurrent_compaction_of_a_registered_file` in `crates/vlake-node/tests/maintenance/purge.rs`.
