# An unreadable log entry or side object before the checkpoint kept a table from opening

- **Found by** an independent tester of the catalog's fixes (a model). A regression of [the check of old tombstone chunks](../lake-tables/replaced-deletion-vectors-return-deleted-rows.md), in no release.
- **Symptom.** Three of MinIO's four drives held a corrupt entry 257, and the head's checkpoint was at 769. Every search and delete on a new node got 503.
- **Cause.** The read of a tombstone chunk took its format version from a log entry, and compared an old chunk with more entries and their side objects. Any store error failed it.
- **Fix.** The version comes from the chunk's trailer, so a chunk of version 3 needs no read of the log. An older chunk is accepted with a warning if its comparison
  meets a store error or exceeds `request_timeout`.
- **Cost.** Such an old chunk delays the load by up to 2 s, and is then checked only against its reference. `verify` skips no comparison, and so fails with the store's error.
  It reads each tombstone chunk of the head once more.
- **Test.** `table_opens_if_entries_and_side_objects_before_its_checkpoint_are_unreadable` in `vlake-catalog`.
