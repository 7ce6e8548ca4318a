# What a panic does outside a request

**Problem.** A reviewer (a model) found by reading that a panic ended its task for good, while the node stayed ready. Eight flags, such as that of a running committer, are
cleared only on the normal path, and nobody polled the handles of GC and of the evictions. No input is known that causes such a panic.

| Option | Outcome |
| --- | --- |
| `panic = "abort"`, or an abort in the hook | The Parquet and Arrow libraries panic on malformed input, so one upload would end the node |
| A drop guard for each flag | The state behind the flag may be half changed, and the next flag needs one too |
| Abort in `spawn_scoped` as well | Its panic reaches whoever awaits it, often a request or the indexer, which recover |
| One rule for each kind of task | Chosen |

| Task | After a panic |
| --- | --- |
| `spawn`, `spawn_critical` | The process aborts. A node is safe to kill |
| `spawn_restartable`: a table's GC and evictions | It starts again after 10 s |
| `catch_panic`: a sync, a backup, a comparison of files, the load or replay of a log, an activation, a peer's call | The call gets `internal` |
| `catch_panic`: a batch of commits, a checkpoint | The commits [get `unavailable`](bugs/server/panic-of-a-committer-aborts-each-node.md) |

The last three rows work on one table, and would meet the same state in the next process.
`Environment::for_test` does not abort, so that one test cannot end the others.
