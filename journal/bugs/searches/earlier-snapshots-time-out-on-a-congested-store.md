# Searches of earlier snapshots got 503 on a congested store

**Found by** the history check on Ceph, in CI.

**Symptom.** Two searches at a given snapshot failed after 2.9 s, on healthy nodes, in two of four runs.

**Cause.** Each store request took 0.2 to 0.4 s, partly because GC, `verify` and overlapping probes sent requests without a limit. The replay of a snapshot took four or more round trips before the search began.

**Fix.** A replay takes entries and small tombstone chunks from memory, and those three senders keep fewer requests in flight. [The entry on the congested store](../../congested-store.md) has the figures and the failed ideas.

**Cost.** An eighth of a table's share of the catalog cache, for at most 1,024 entries. GC and `verify` are slower on a congested store.

**Tests.** `crates/vlake-catalog/tests/catalog/replay_requests.rs`.
