# Searches exceeded the memory limit after a first generation with many delta rows

**Found by** an independent tester of the fixes to indexing and limits (a model).

**Symptom.** A first generation of a few clusters was followed by over 100,000 rows in deltas. One search with a `k` of 1,000 then took a node of
128 MiB to 303 MiB. One run of appends beside searches with the default `k` took a node of 256 MiB to 816 MiB. That run did not repeat, but this
cause gives such peaks: on 120,000 rows in deltas, 8 and 80 clients with the default `k` took a node of 256 MiB to 657 and 687 MiB at dfe20fa, before the fix.
At 97a11bf they took 164 and 169 MiB.

**Cause.** A node that cannot hold the entries of the deltas reads them from the store. A search started the loads of all its candidates at once,
here about 20,000, and each took about 10 KB outside the budgets.

**Fix.** A search loads 64 entries of a cluster at a time, in the order of their positions, so that they still share reads.

**Cost.** A search that needs more entries of one cluster waits for more round trips to the store. That was not measured on an object store.

**Tests.** `search_of_clusters_with_many_delta_rows_stays_within_the_limit` in `crates/vlake/tests/end_to_end/memory/large_reads.rs`.

**Limits.** The loads are bounded for each search and cluster, and draw on no budget of the node.
