# A long stall of a backup's uploads delays the largest appends (open)

**Found by** the author (a model) of [the fix for stalled transfers](../lake-tables/stalled-source-blocks-appends.md), by reading.

**Symptom.** A destination answers reads, but no uploads. The first append that needs over three quarters of the memory for writes waits at most 3 s. Later ones wait up to 6, 12 and 24 s, and then can get 429, until
the backup fails after the fifth suspension.

**Cause.** An upload shows no progress, so a backup cannot tell a slow one from a stalled one. It doubles its timeout each time that it gives up its memory.

**Rejected.** With a fixed timeout, a backup over a slow link would never end beside steady large appends. A budget of its own for backups would take a quarter of the memory for writes from every node.

**Test.** `backup_whose_uploads_stall_releases_its_memory_for_each_large_request` in `vlake-node` is an expected failure.
