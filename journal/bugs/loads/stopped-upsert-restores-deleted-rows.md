# The rerun of a stopped `ingest --upsert` restored deleted rows

**Found by** an independent tester (a model).

**Symptom.** The load stopped after three batches. One of its rows was deleted and another updated. The same command then exited with 0, and had undone both.

**Cause.** An upsert counted as harmless to repeat, because it adds no row twice. So a rerun aborted the stopped load and began at row 0, without the check of deletes that an append has.

**Fix.** A rerun without a key resumes the open upsert with its input. It is refused if another write has deleted or replaced rows since the first part, also if that load was aborted or has expired. So an aborted upsert now stays in the state, until its capacity is needed. Like an append, the command prints its result before it finishes the load, so that a kill in between leaves the load to its rerun.

**Test.** `rerun_of_a_stopped_upsert_undoes_no_delete`.

**Rejected.** `last_delete_snapshot`, which the check of an append uses, cannot tell: the upsert's own parts raise it, a pending part does so in a later entry, and another write can share an entry with a part. So each load has a flag that `apply` clears for every other write that deletes.

**Cost.** On a table with other upserts or deletes, a rerun needs the key that the message names. So does that of an upsert which format 4 has left open, because it has no flag.
