# A panic of one table's committer aborted each node

**Found by** a reviewer (a model), by reading. No input is known that causes such a panic.

**Symptom.** A table whose state made a commit or a checkpoint panic would have ended each node that commits to it, and again after its restart.

**Cause.** Both ran in a task whose panic [aborts the process](../../panics.md).

**Fix.** The panic fails the commits of its batch with 503, because the entry may exist, and the committer goes on with the next batch. A checkpoint that panics counts as failed, and is repeated.

**Cost.** Other commits of the same batch fail too, and their clients repeat them.

**Test.** `panic_of_the_committer_fails_only_its_commits` in `vlake-node`.
