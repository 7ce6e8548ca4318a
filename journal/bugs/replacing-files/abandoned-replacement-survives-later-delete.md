# The new rows of an abandoned replacement survived later deletes

**Found by** an independent tester of histories (a model).

**Symptom.** A replacement with new ids was pending when its node was killed. Seconds later, clients deleted or upserted those ids. The writes that shared a log
entry with the release got 200, and their rows stayed.

**Cause.** The state records only the snapshot in which the new rows took effect, and no tombstone of that snapshot hides them. The order within the entry is lost.

**Fix.** The committer ends an entry before a command that adds a tombstone, if new rows have taken effect in it. That also covers a publication and a direct
replacement. Entries replay as before.

**Cost.** The rest of such a batch waits for one more put.

**Test.** `delete_in_the_batch_of_a_release_hides_the_new_rows_of_its_replacement` in `vlake-catalog`.
