# Azure Blob Storage

**Problem.** A team on Azure could not use vlake. A study of the emulators found that only Azurite lets CI test a second cloud: no emulator of Google Cloud Storage works with `object_store`.

`AzureStore` uses the client of `object_store`, with the HTTP layer, the timeouts and the background refresh of credentials that S3 has. Making `S3Store` generic was the other option. Most of it is
about MinIO and about detecting the kind of server, which Azure needs none of.

| Difference from S3 | Handling |
| --- | --- |
| A put-if-absent that loses gets 409, which on S3 means "try again" | The code `BlobAlreadyExists` decides. |
| The range read of an empty blob fails, so `head` must be a HEAD request, whose response has no body | The HTTP layer turns `x-ms-error-code` into a body. Without that, a missing container would look like an absent object. |
| The client deletes only by the batch call, whose errors have no status or code | vlake sends a plain DELETE, signed by the client's authorizer. |
| A repeated Put Block List fails, because the client names its blocks as uncommitted | After a second attempt, a blob of the upload's size counts as success. |
| A hierarchical namespace does not list in byte order, and Azurite ignores `startFrom` | A listing reads all its pages and sorts them, as on SeaweedFS. A flat namespace could stream, but no test could check that. |
| Without credentials, the client asks the instance metadata service | vlake refuses to build it, and passes on only the variables that it documents. |

## `vlake-history` does not fit on Azurite

Three runs failed before the checker had a history: one with the default load, and two with one client, two serving nodes and 3,000 rows. In the last, Azurite's one thread was saturated at about 500 requests
a second, and its accept queue stayed full at 512. New connections then timed out, so a restarted node never became ready. Each cancelled hedge closes a connection and opens another,
which probably keeps that queue full. The runs shared two cores with compilers, but Azurite alone used 0.8 of one.

CI runs a smaller history in its place. Three standalone nodes race for the log while one is killed, each write is read back at once, and a new node must show the acknowledged writes in their snapshots. Pauses, partitions,
rebuilds under faults and GC have not run on Azurite.
