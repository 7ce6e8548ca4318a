# A rolling restart of MinIO lost acknowledged writes, and still can within a second (open)

**Found by** an independent tester of histories (a model).

**Symptom.** One of three servers missed two commits and came back, and the next one stopped. A node that started then returned a deleted row, and its append
overwrote an acknowledged entry. With four servers of four drives, only the first entry of the outage was affected. One of four servers
that had just restarted, and reached only two drives, made its node return deleted rows too.

**Cause.** MinIO does not heal at once what a server has missed. While too few drives with an object are online, a read says `NoSuchKey`, and `If-None-Match: *` passes.
A listing still has the object, but the node trusted the read, even against the head that a peer had reported.
On a larger deployment MinIO raises the parity of an upload that starts during an outage.
The committer started each entry's upload in advance, so the first one kept the lower parity.

**Fix.** A conditional put lists its key, and is rejected if that exists. A probe that misses lists the key too. An entry that is listed but not readable goes to
[the repair](killed-node-blocks-table-on-minio.md), which answers 503 if a copy cannot read it either.
A probe also fails unless it reaches the latest head that a peer has reported. Uploads no longer start in advance.

**Cost.** On MinIO, a probe takes a listing after its read. A commit takes three requests in sequence in place of two, and a listing beside them. Starting in advance
had [gained 0 to 2 ms](../../key-locks.md). A reader now also repairs the partial entry of a killed writer.

**Second fix.** A completion that was delayed over another node's commit, one server's return and the next stop could still replace the entry, because only MinIO's
condition guarded it. The writer of an entry now lists the other uploads of its key and aborts them, so such a completion gets `NoSuchUpload`. A put lists its key only
after its upload has started. So either the writer finds that upload, or the put finds the entry.

In 548 races on one MinIO with four drives, an abort beside a completion left either the whole new object or the earlier state.
The abort takes one more request for each commit, in the background, and needs `s3:ListBucketMultipartUploads`.

**Third fix.** The abort ran after the acknowledgment, so a writer that died in between left the late completion. An earlier version of this entry called that unavoidable, because another node acknowledges
a repeat from the entry. That was wrong: that node can abort the uploads too. The writer now does so before it acknowledges, and every other node before it uses the entry, [beside the request that makes it durable](../../minio-durability.md).

**Open.** No request shows an entry between the failure of its drives and the moment at which MinIO counts them as offline. A node that has not read the entry, and that no peer has told, then
gets the same responses as if the entry had never been written, and in that case it must commit. A node that has read the replaced entry gives `data_loss`, and so does every node if that entry has a successor.

| Attempt | Why it fails |
| --- | --- |
| A second object before the acknowledgment | It is written during the same outage, so the same drives hold it and hide it |
| A marker after the first server's return | Nothing tells a node of that return, and the writer may be gone by then |
| No acknowledgment while a server is missing | The S3 API does not show which drives took a write, and one failed server would stop all writes |

**Tests.** `minio_entry_whose_drives_are_offline_is_neither_absent_nor_replaced`, `node_does_not_answer_before_an_entry_that_a_peer_has_announced` and
`minio_completes_no_upload_of_a_key_after_their_abort`. On a mock of MinIO, `put_that_is_delayed_over_two_outages_replaces_no_entry` and `delayed_put_replaces_no_entry_whose_writer_died_before_its_abort` pass.
`commit_before_the_server_notices_a_second_outage_replaces_no_entry` is expected to fail, and two further tests check the detection.
