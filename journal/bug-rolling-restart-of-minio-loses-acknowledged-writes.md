# A rolling restart of MinIO lost acknowledged writes

**Found by** an independent tester of histories (a model).

**Symptom.** One of three servers missed two commits and came back, and the next one stopped. A node that started then returned a deleted row, and its append
overwrote an acknowledged entry. With four servers of four drives, only the first entry of the outage was affected. One of four servers
that had just restarted, and reached only two drives, made its node return deleted rows too.

**Cause.** MinIO does not heal at once what a server has missed. While too few drives with an object are online, a read says `NoSuchKey`, and `If-None-Match: *` passes.
A listing still has the object, but the node trusted the read, even against the head that a peer had reported.
On a larger deployment MinIO raises the parity of an upload that starts during an outage.
The committer started each entry's upload in advance, so the first one kept the lower parity.

**Fix.** A conditional put lists its key, and is rejected if that exists. A probe that misses lists the key too. An entry that is listed but not readable goes to
[the repair](bug-killed-node-blocks-table-on-minio.md), which answers 503 if a copy cannot read it either.
A probe also fails unless it reaches the latest head that a peer has reported. Uploads no longer start in advance.

**Cost.** On MinIO, a probe takes a listing after its read. A commit takes three requests in sequence in place of two, and a listing beside them. Starting in advance
had [gained 0 to 2 ms](key-locks.md). A reader now also repairs the partial entry of a killed writer.

**Limits.** No request shows the entry between the failure of the drives and the moment at which MinIO counts them as offline. A completion that the network delays
over another node's commit, one server's return and the next stop can still replace the entry, because only MinIO's condition guards it.

**Tests.** `minio_entry_whose_drives_are_offline_is_neither_absent_nor_replaced` and `node_does_not_answer_before_an_entry_that_a_peer_has_announced`.
`put_that_is_delayed_over_two_outages_replaces_no_entry`, on a mock of MinIO, is expected to fail.
