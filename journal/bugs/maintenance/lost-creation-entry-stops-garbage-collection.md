# A lost creation entry stopped garbage collection, and a damaged key pointer stopped creations

**Found by** following a lead of an independent tester of the operator's tools (a model).

**Symptom.** After the loss of a table's first entry, every GC round failed and no purge ended. `verify` passed with a flipped bit in that entry once it had expired. One
flipped bit in `log/keys/` made each later creation or drop of that name fail.

**Cause.** A round began by reading the chain of creations and drops. `verify` read only the entries of retained snapshots. A pointer was written again only if it was absent.

**Fix.** A round reads only the drops, and after its sweep. `verify` reads the table's creation. A damaged pointer of the last creation or drop is written again.

**Cost.** One more request in `verify`. A drop still needs the creation entry, and the repeat of an older key still needs its pointer.

**Tests.** `crates/vlake-node/tests/maintenance/log_damage.rs`.
