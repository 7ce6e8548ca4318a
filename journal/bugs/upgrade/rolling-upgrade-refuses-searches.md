# Ready nodes refuse searches during the rolling upgrade from 0.2.0-dev (open)

**Found by** an independent tester of operations (a model), with 4M x 128 rows on six query nodes of 192 MiB, S3's latency and 20 searches a second.
The first new node answered 22 and 3 of 40 searches with 429 in two runs, with about 40 store reads each. A table of 1M rows on four nodes passed.

**Cause.** The releases share one membership and one placement of shards, but have different versions of `query.execute_round`. A node loads only
its own share, and reads the shards of the other release's nodes from the store.

**No fix was tried.** The bug only refuses or delays searches, and each candidate is a risk:

| Candidate | Risk |
| --- | --- |
| Place shards among the members of one release | The first new node must hold the whole index. The old nodes still place shards on the new ones. |
| Serve both versions | It needs the earlier release's scan, whose recall was too low. |

**Workaround.** Upgrade at a time of few searches.

**Test.** `first_upgraded_node_searches_without_store_reads` is an expected failure. Its earlier nodes are members that serve no scan.
