# A drop starved behind a busy committer

**Found by** an independent tester of histories (a model). With MinIO 120 ms away, 7 of 18 drops on another node than the committer got 503.

**Cause.** A drop is never forwarded, and the pause of a connected committer is too short for a competitor on a distant store.

**Fix.** After a lost put, the node asks the committer to stop until the next entry exists, for a few puts and at most 900 ms.

**Cost.** The table's writes wait for that time if the dropping node fails just then.

**Test.** `drop_on_another_node_commits_in_time_beside_a_busy_committer_on_a_distant_store`.
