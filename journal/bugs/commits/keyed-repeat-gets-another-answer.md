# Keyed repeats did not get their first answer

**Found by** an independent tester (a model).

**Symptom.** After a change of aliases, the repeat of a creation got 409, and that of a drop or of `PUT /v1/aliases` got 400 or 404. The repeat of a `PATCH` whose snapshot had expired returned the newest status.

**Cause.** The checks of aliases preceded the lookup of the key. A receipt has only a snapshot's number, and a key can outlive that snapshot.

**Fix.** The key is looked up after the authorization, and before those checks. A keyed `PATCH` stores its response beside the log, and so does `DELETE sync`, whose repeats always returned the newest status.

**Test.** `keyed_repeats_succeed_after_an_alias_has_replaced_their_table` and `keyed_change_of_the_settings_has_one_answer_after_its_snapshot_has_expired`.

**Rejected.** The newest status with the receipt's snapshot and the request's settings describes no snapshot. A second commit with the response would make the returned snapshot outdated at once. Keeping the snapshot would delay a purge.

**Cost.** One put for each such call, whose small object is never deleted. A backup does not have it.
