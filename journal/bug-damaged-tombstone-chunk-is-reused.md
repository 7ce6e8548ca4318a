# Checkpoints reuse a tombstone chunk whose content is damaged (open)

**Found by** a developer (a model), as a limit of the [fix for lost chunks](bug-restored-copy-fails-after-next-checkpoint.md).

**Symptom.** One bit flipped in a tombstone chunk after the side object of its delete had expired. The running node, which had the tombstones in memory, took 600 more commits.
A node that then started answered `data_loss`: "tombstone chunk does not match its checksum".

**Cause.** `count_reusable_chunks` checks with a HEAD request that a chunk exists, and does not read it. So every later checkpoint needs the damaged chunk.

**Fix.** None was tried. Restore the object from a backup.

**Test.** `test_next_checkpoints_replace_a_damaged_tombstone_chunk` is an expected failure.
