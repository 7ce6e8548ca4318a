# A flush without an index node blocked appends

**Found by** an independent tester of histories (a model).

**Symptom.** With 200 deferred appends before 2 million tombstones, appends got 503 for the 30 s that a flush took.

**Cause.** A release extends tombstone batches to the write's new file ids. It rebuilt the hash table of each such layer, under the
committer's lock, and again on every node that applied the entry.

**Fix.** The extended layer shares the hash table, because no id changes and a batch that superseded another still does.

**Cost.** None. A release still copies the list of batches, without their ids.

**Test.** `release_shares_the_hash_tables_of_the_tombstones` in `crates/vlake-catalog/tests/catalog/pending.rs`.
