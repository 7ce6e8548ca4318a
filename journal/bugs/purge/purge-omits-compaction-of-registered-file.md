# A purge did not list the concurrent compaction of a registered file

**Found by** an independent tester of replacements (a model). 081f52b and f488cb4 have it too.

**Symptom.** A registered file with a deleted row was compacted while a purge rewrote an appended file. `registered_files` had only the compaction's input.

**Cause.** The last part listed the files of the snapshot at its start. [The earlier fix](purge-omits-file-of-concurrent-compaction.md) relied on a conflict
to repeat that part, and a registered input causes none.

**Fix.** After its commit, the purge inspects the registered files that were added since its last part began. The input stays in the list, and does hold the row.

**Cost.** One more read of the head. An error in that step fails a call whose purge is already recorded, and the call can be repeated.

**Test.** `purge_lists_the_concurrent_compaction_of_a_registered_file` in `crates/vlake-node/tests/maintenance/purge.rs`.
