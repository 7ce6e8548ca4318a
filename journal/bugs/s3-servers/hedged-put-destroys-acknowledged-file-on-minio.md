# A hedged put destroyed an acknowledged file on MinIO

**Found by** an independent tester of the write path (a model). After a pause of 0.3 s of a MinIO with four drives, the data file of an
acknowledged append was `NoSuchKey`.

**Cause.** A late put was sent again to the same key, and the first answer cancelled the other attempt. MinIO moves an object into place on
each drive separately, and stops wherever the cancellation meets it. A cancelled overwrite can so leave neither version readable.

**Fix.** On MinIO, `LimitedStore::put` is a multipart upload. The first completion consumes the upload, so no repeat can write the key,
whether it is hedged, delivered late or sent by a node that is then killed. MinIO's source showed two more holes:

- A completion without a condition looks up its upload before it takes the key's lock, so two attempts can both write. Every completion
  now has a condition that always holds.
- A repeated part deletes the stored one first, also while a completion runs. Each attempt of a small put therefore has its own upload.
  A large upload reads one byte of each repeated part after its completion, and fails if it is gone.

A completion that was cancelled has consumed the parts. A small put then starts again, and a large upload fails.

| Rejected | Reason |
| --- | --- |
| Let the other attempt run to its end | A kill of the node cancels it all the same. |
| `If-None-Match: *` on a plain put | MinIO holds the lock while it reads the body, so a stalled attempt blocks its hedge for 30 s. And 412 may stand for a half-written object. |
| No hedging of puts | A retry after a timeout is a second attempt too. |

**Cost.** Three requests for each put on MinIO, in place of one. Other stores are unchanged.

**Limit.** Two different puts of one key still replace each other. The writers of a table's files choose a new name for each put.

**Test.** `minio_object_is_not_rewritten_by_a_late_copy_of_any_request_of_its_put`. CI's MinIO now has four drives with the default parity.
