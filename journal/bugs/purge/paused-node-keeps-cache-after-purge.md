# A node that is paused past its lease keeps erased rows in its caches (open)

**Found by** a review of the documented limits (a model).

**Symptom.** A purge is `done` when the lease of a paused node expires. That node's memory and `--cache-dir` hold the rows until it resumes.

**Cause.** A paused process runs no code, and no other node can tell it from one that is gone.

**Options.** Waiting without a limit would let each killed process block all purges, which [was rejected](../../cache-leases.md#options). Encrypting the disk cache with a key in memory would not help while
that memory exists, and would empty the cache at each restart. None was built.

**Test.** `purge_is_done_only_when_a_paused_node_caches_nothing`, an expected failure.
