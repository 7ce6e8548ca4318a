# A lost or rewritten file blocked deletes during a rebuild (open)

**Found by** an independent tester of the fixes to indexing and limits (a model).

**Symptom.** A registered file was lost or rewritten in place while a build was registered. Each attempt to retire the tombstones failed, and at
their limit deletes and upserts got 429.

**Cause.** `ResolveTombstones` needs the positions of the hidden rows in every file, and the leader took them only from the files themselves.

**Fix.** For a file that it cannot read, the leader has the current generation folded. A fold reads the ids from the index, and records the
positions of the rows that it drops. The leader commits those. The id index was not chosen, because it has only a hash of a string id.

**Cost.** One fold for each resolution, while such a file is in the table.

**Tests.** `tombstones_retire_during_a_rebuild_although_a_registered_file_is_lost_or_rewritten` in `vlake-sim`.

**Limits.** If the file is uncovered or pending, nothing else has the ids of its rows. The tombstones then stay until it is restored or removed, as
they do without a build.
That is open: `tombstones_retire_although_an_uncovered_file_is_lost` is an expected failure. Retiring them would bring back deleted rows when the file is restored.
So while the file is lost, a node must keep each deleted id that the file might have. A fix would have to move those ids from the head into stored objects, which is a change of the format, and was not built.
