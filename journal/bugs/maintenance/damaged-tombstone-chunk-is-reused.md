# Checkpoints reused a tombstone chunk whose content was damaged

**Found by** a developer (a model), as a limit of the [fix for lost chunks](../backup/restored-copy-fails-after-next-checkpoint.md).

**Symptom.** One bit flipped in a tombstone chunk after the side object of its delete had expired. The running node, which had the tombstones in memory, took 600 more commits.
A node that then started answered `data_loss`: "tombstone chunk does not match its checksum".

**Cause.** A checkpoint confirmed with a HEAD request that a chunk exists, and did not read it. So every later checkpoint needed the damaged chunk.
`verify` reported the chunk, but repaired only roots.

**Fix.** Each checkpoint also reads the chunk that has gone longest without a check, and writes the chunks again from a damaged one on. So with N chunks, the damage is
gone after at most N checkpoints. `verify` reads all chunks of the head before it replays anything, and replaces a damaged one as it does a root.

**Not built.** Reading every chunk in every checkpoint would read all tombstones every 2.6 s at 100 commits a second. Writing a chunk again under its own path
fails once some of its batches have retired or a release has extended them.

**Limit.** The repair needs a running node that has the tombstones in memory, or a log that can be replayed. Otherwise restore the object from a backup.

**Tests.** `test_next_checkpoints_replace_a_damaged_tombstone_chunk`, `checkpoints_find_and_replace_any_damaged_tombstone_chunk` and
`damaged_tombstone_chunk_is_replaced_after_verify`.
