# After a power loss of the client, a repeated `ingest` reported rows that it had not added

**Found by** an independent tester (a model).

**Symptom.** The repeat of a finished `ingest` printed "committed 100 rows" and added none. The next was refused as coming from another machine.

**Cause.** The removal of the load's local record was not synced, so the record returned. The file with the directory's id was not synced either, and was then empty.

**Fix.** Both are synced, as are the directories that the command has created.

**Test.** `ingest_warns_if_the_id_of_its_state_directory_cannot_be_synced`. No test in the suite cuts the power, so the sync of the removal was checked only on a loop device.

**Cost.** Two more `fsync` calls for each `ingest` without a key.
