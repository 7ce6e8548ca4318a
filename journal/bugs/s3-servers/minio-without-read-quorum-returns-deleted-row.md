# A MinIO without a read quorum gave an old snapshot

**Found by** an independent tester of the write path (a model). A node that was cut off with one drive of four returned a deleted row.

**Cause.** To avoid MinIO's key locks, a node probed the next log entry with a listing. MinIO takes a listing's quorum from the drives that
are online, so one stale drive could prove an entry absent.

**Fix.** Only a GET proves absence, and `Store::head_without_lock` is gone. So that the reads do not starve a put, probes pause during it,
as in 0.1.0. Unlike there, the committer waits for no answer, and a writer that cannot call the probing nodes signals a late put through
`_cluster/puts/`. That also covers a writer outside the cluster, which had no protection.

**Rejected:** a listing together with a GET of another key. That key may lie in another erasure set, a load balancer may send the two to
different servers, and the setting `list_quorum` lets a healthy server list from one drive.

**Cost.** On MinIO, a search waits for the commit in progress again. A writer that is cut off from the probing nodes can meet their locks,
and gets a pause only after 200 ms or more.

**Tests.** `minio_without_a_read_quorum_gives_no_fresh_head`. `probes_and_commits_do_not_starve_each_other_on_a_store_whose_reads_block_writes`
keeps its limits for a connected cluster. Its partition phase had no lock conflict only because of the listings, and now bounds the durations.
