# A rolling restart of MinIO lost acknowledged writes

**Found by** an independent tester of histories (a model).

**Symptom.** One of three servers missed two commits and came back, and the next one stopped. A node that started then returned a deleted row, and its append
overwrote an acknowledged entry. With four servers of four drives, only the first entry of the outage was affected.

**Cause.** MinIO does not heal at once what a server has missed. While too few drives with an object are online, a read says `NoSuchKey`, and `If-None-Match: *` passes.
A listing still has the object, but the node trusted the read. On a larger deployment MinIO raises the parity of an upload that starts during an outage.
The committer started each entry's upload in advance, so the first one kept the lower parity.

**Fix.** A conditional put lists its key, and is rejected if that exists. An entry that is listed but not readable goes to
[the repair](bug-killed-node-blocks-table-on-minio.md), which answers 503 if a copy cannot read it either. Uploads no longer start in advance.

**Cost.** A commit on MinIO takes three requests in sequence in place of two, and a listing beside them. Starting in advance had [gained 0 to 2 ms](key-locks.md).
A reader now also repairs the partial entry of a killed writer.

**Limits.** A listing is valid for 5 s, so a node that gets no announcement can miss an entry if its commit, one server's return and the next stop all fall
within that time. A completion that the network delays over those three events can still replace the entry, because only MinIO's condition guards it.

**Test.** `minio_entry_whose_drives_are_offline_is_neither_absent_nor_replaced`.
