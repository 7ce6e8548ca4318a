# The layers of the catalog

**Problem.** After the move into directories, `state` and `log` used no upper module, but all others formed one cycle. `Table` held the state of each, and 29 files in eight directories had an `impl Table`.
Most of those dependencies were method calls, which no import shows.

| Option | Verdict |
| --- | --- |
| One `Table`, with each module's state in a lower module than its methods | Not built. The imports would be one-way, but each concept would be in two directories, and all code could still reach all state. |
| A type for each directory, with forwarding methods on `Table` | Not built. It repeats the signature of every public method. |
| `TableReader`, `TableWriter` and `Table`, each of which dereferences to the one before | Chosen. No caller in another crate changed, and a probe cannot name the committer. |

The table in `vlake-catalog/src/lib.rs` gives the order. Three things moved to make it possible: reachability and the checks of objects left `gc` for `inspection`, because the activation needs them too;
the handlers of peers' calls, which needed `Catalog`, are in `catalog/services.rs`; and reading an activation or a snapshot's age belongs to the reader.

Two recursions are part of the protocol, and remain:

- A write can start the upgrade of its table, which ends with a commit. `Table` passes that wait to `TableWriter` as a function.
- A commit can start a checkpoint or a release, which is forwarded like any other. So forwarding and helping are subdirectories of `commit`, and not layers.

`log`, `snapshot` and `legacy` also still use each other, as one layer.

A higher layer may add methods to a lower layer's type, so the compiler does not enforce the whole order. `layer_tests.rs` checks both the imports and the calls of such methods.
