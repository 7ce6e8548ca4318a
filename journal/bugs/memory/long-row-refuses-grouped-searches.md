# One long attribute refused searches that group by another

**Found by** an independent tester (a model). It came with the [omission of long values](../../long-values-of-candidates.md).

**Symptom.** One of 5,000 rows had a `body` of 40 KB. A batch of four searches that grouped by a URL of 150 bytes got 413 from a node of 1 GiB.

**Cause.** A long row lost each value above an equal share of the limit, also the key. The request then reserved the size of the whole row for each candidate.

**Fix.** A row loses its longest values first, and records for each the lowest limit that keeps it. The need of the keys is counted apart from that of `columns`, which can come from the data files.

**Rejected.** Keeping only the attributes that the request names. It bounds the memory better, but each round would have to carry their ids to the owners of shards.

**Cost.** Eight bytes for each omitted value. The need of a key still includes the shorter values of its row.

**Tests.** `python/tests/test_long_group_keys.py`, and `limit_of_an_omitted_value_does_not_count_longer_values` in `crates/vlake-filter/src/batch/omitted_values.rs`.
