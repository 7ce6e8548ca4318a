# A first sync of over 100,000 files hid rows that the table and the source both had

**Found by** an independent tester of the known limits (a model).

**Symptom.** Between its commits, searches saw neither the earlier table nor a version of the source.

**Cause.** A first sync committed in parts so that it could resume, and the first part removed all earlier files.

**Fix.** Every sync is one commit, as later syncs of any size already were. A table that is at the version `incomplete` is completed by its next sync.

**Cost.** A first sync that fails validates all files again.

**Tests.** `first_sync_above_the_path_limit_of_a_registration_is_one_commit` in `vlake-sync`. It replaces the test of the parts.
