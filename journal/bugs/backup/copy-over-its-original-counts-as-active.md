# A store that was copied back over its original counted as active (fixed)

**Found by** an independent tester (a model), by reading the comparison of stamps.

**Symptom.** A store is copied, and the copy is activated and written to. `cp -a` then copies it back over the original. A node that starts after the token and its record
have arrived, and before the log has, acknowledges an append. The rest of the copy overwrites that entry, and the row is lost.

**Cause.** A token with another version tag counted as the recorded one if its file was older than the record, as after `chown`. But `cp -a` and `rsync --inplace` write into
an existing file, which keeps its earlier creation time.

**Fix.** The record has the token's creation time, which must be equal. A record of version 1 lacks it, and needs `vlake activate` after a `chown`.

**Limit.** Until the tool has replaced the token, the original is still active. So the manual still requires that a table's directory is deleted before a restore.

**Test.** `test_activated_copy_that_is_copied_back_over_its_original_is_read_only` in `python/tests/test_store_copies.py`.
