# A backup copied a damaged file, and no later one corrected it

**Found by** an independent tester of backups and purges (a model).

**Symptom.** One bit of a data file was wrong during a backup. That backup and the one after the repair both succeeded, and the restored table gave `data_loss`.

**Cause.** Bytes were copied without their checksums, and an object of the right size counted as copied.

**Fix.** A backup reads each object of the copy against its checksums, and copies those that fail. It checks the bytes that it uploads before the upload
completes, and reads the result back. Data files have checksums in their layouts. Index objects are sequences of envelopes, and one scan checks all kinds without
a model: an envelope ends where a magic is followed by the CRC of the bytes since the last end. Their references have no checksum, so the last trailer is
compared with the table's too. Log entries are checked and repaired in the same way.

**Cost.** Every backup reads the whole copy. Before, a repeated one sent a HEAD for each recent object. Remembering which objects had been checked would be faster, but would
miss damage that happens later.

**Tests.** `damaged_object_of_the_table_is_never_copied` and `verify_finds_and_the_next_backup_repairs_each_damaged_or_missing_object_of_the_copy` in `vlake-node` damage
each object in turn. `every_bit_flip_in_a_sequence_of_envelopes_is_detected` is in `vlake-catalog`.
