# Searches pause during commits on MinIO (open)

**Found by** the author (a model) of [the fix that causes it](minio-without-read-quorum-returns-deleted-row.md). The bug before it gave wrong answers, so that fix stays.

**How it shows.** On MinIO, a search that arrives during the put of a log entry waits for that put. If the writer cannot call the probing
nodes, its put first meets their locks, and they then pause until a timeout. In simulated time, with reads of 20 ms, such searches took
up to 320 ms in place of under 120 ms, and such commits up to a second in place of under 40 ms. The pause was not measured on a real MinIO.

**Cause.** Only a read of the next entry proves that it is absent, and MinIO locks the key for that read.

| Other proof | Why it is none |
| --- | --- |
| A listing | It needs no quorum. |
| A listing beside a read of another key | They can reach different servers and erasure sets. |
| A lookup without the lock (`max-keys=1`) | It deletes an object that is being written. |
| The committer's word | It does not know whether another writer has created the entry. |

**Test.** `probes_and_commits_do_not_delay_each_other_on_a_store_whose_reads_block_writes`, which is expected to fail.
