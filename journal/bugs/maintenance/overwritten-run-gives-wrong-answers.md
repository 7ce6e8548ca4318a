# A run that is overwritten with another of its size gives wrong answers (open)

**Found by** an independent tester (a model).

**Symptom.** A `.delta` or `.ids` object gets the bytes of another one of the same size, as after a repair with the wrong file. Searches or `get` then miss rows, `verify` passes, and the next backup can replace its good copy.

**Cause.** The reference to an index object has only its size, and the checksums of its sections do not depend on its path.

**Partial fix.** The id runs of a table share no position, and the deltas of a generation no file. So `verify` now reports a delta with an entry of another file, and requests a rebuild.
Each reader of an id run checks a leaf's first position, and a lookup also the root's keys. It then reads the data files, and the run is written again. This changes no format, so it covers existing runs.

**Cost.** Two comparisons for a lookup. `verify` decodes the header of each entry, which was not timed.

**Still open.** Until `verify` runs, searches miss the rows of an overwritten delta, a merge or a fold makes that permanent, and a backup copies it. A base run, or a run of another table or generation with the same files, still passes.

**Not tried yet.** Readers fetch single sections and cache the directory, so a checksum in the reference would not catch an overwrite under a running node. Each section's checksum must depend on the path.
That changes the formats of all runs, and each of their writers and readers.

**Tests.** `delta_that_is_overwritten_with_another_of_its_size_fails_verify` and `id_run_that_is_overwritten_with_another_of_its_size_fails_verify_and_gives_no_wrong_get` pass.
`delta_that_is_overwritten_with_another_of_its_size_gives_no_wrong_search` is an expected failure.
