# `verify` of a backup missed a damaged file index of an earlier snapshot

**Found by** an independent tester of backups (a model), as a lead.

**Symptom.** A bit was flipped in a `.file-index` object of a backup, whose file the newest snapshot had covered or removed. `verify` reported no problem, although the
manual says that it reads the objects of all snapshots of a backup.

**Cause.** The pass over the earlier snapshots selected the removed data files and the objects that the log's states reference. File indexes are in neither set, so
only their sizes were checked.

**Fix.** That pass also reads each retained file index that the newest snapshot does not use. The next backup replaces a damaged one, as it did before.

**Cost.** `verify` of a backup reads those objects.

**Test.** `verify_of_a_copy_names_each_damaged_file_index_of_its_snapshots_once` in `vlake-node`.
