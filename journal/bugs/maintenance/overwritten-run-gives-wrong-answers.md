# A run that is overwritten with another of its size gives wrong answers (open)

**Found by** an independent tester (a model).

**Symptom.** A `.delta` or `.ids` object gets the bytes of another one of the same size, as after a repair with the wrong file. Searches or `get` then miss rows, `verify` passes, and the next backup can replace its good copy.

**Cause.** The reference to an index object has only its size, and the checksums of its sections do not depend on its path.

**Not tried yet.** Readers fetch single sections and cache the directory, so a checksum in the reference would not catch an overwrite under a running node. Each section's checksum must depend on the path.
That changes the formats of all runs, and each of their writers and readers.

**Test.** `delta_that_is_overwritten_with_another_of_its_size_fails_verify`, an expected failure.
