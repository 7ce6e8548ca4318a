# Store access and the disk cache

Figures: `cargo run --release -p vlake-storage --example local_costs DIRECTORY`, on ext4 with a warm page cache, two
cores of a busy Zen 5 virtual machine, three alternating runs (range shown).

## A directory store without `object_store`

The plan was `object_store` for both backends. S3 uses it. For the directory, reading its source and its documented
behaviour left four things that would need `std::fs` beside it anyway:

- Syncing an object that another process wrote. A committer can die between the link and the directory sync, and the
  node that reads that entry must make it durable before it answers from it. The library has no such call.
- Staging files of crashed writers, which it leaves next to their targets and will neither list nor delete. One
  `_staging` directory makes the cleanup a single `readdir`, which the store does by itself.
- Empty directories. Each rebuild has its own, so they must go, and a put must then survive the removal of its directory.
- The freshness probe, below.

What remained for the library was a temporary file and a rename, which `tempfile` does.

| Call | Time |
| --- | --- |
| 1 KiB put-if-absent (two syncs) | 1.1 to 1.8 ms |
| Sync of another writer's object | 0.31 to 0.49 ms |
| 4 KiB range read, on the blocking pool | 75 to 128 µs |

A put syncs all ancestors of a directory the first time that the process writes to it. Remembering that by name would be
wrong once a directory can be removed and recreated, so the cache keeps the directory open and checks its link count.

## The probe

Every query waits for "log entry N+1 is absent". I expected the system call to be the cost. It was the two thread
wake-ups of `spawn_blocking`.

| Probe of an absent name | Time |
| --- | --- |
| `open` on the blocking pool | 77 to 126 µs |
| `openat2` with `RESOLVE_CACHED` in the calling task, and the pool only if the kernel cannot tell | 2.3 to 2.4 µs |

A plain `open` in the calling task would be as fast, but it blocks an I/O thread whenever the name is not cached or the
file system is remote. `RESOLVE_CACHED` fails instead of blocking.

## Disk cache

A query refines 25 to 300 rows of a few hundred bytes each, inside sections of megabytes. A checksum for each value, as
in `foyer`, would read the whole section to verify one row. So the cache checksums 512-byte blocks (0.8% of space), inline,
and one `pread` returns data and checksums together.

| Call | Time |
| --- | --- |
| Open a value | 2.8 to 3.8 µs |
| Verified read of 700 bytes | 0.85 to 1.4 µs |
| Put 4 MiB | 2.7 to 3.0 ms |

One file for each value leaves allocation and recovery to the file system. Opening one costs as much as three reads, so
[recently read files stay open](disk-cache-reads.md). One large file with its own allocator would need no descriptors; it was not built.

## The behaviour of the S3 client

| Behaviour | Value |
| --- | --- |
| Retries | After 408, 429, 5xx, a failed connection, or 409 on a put-if-absent. See [late and failed requests](../docs/storage.md#late-and-failed-requests). |
| Timeouts | 2 s to connect, and 30 s of silence. An upload also gets its transfer time at 250 kB/s. |
| Absent objects | Only the error code `NoSuchKey` counts as absent. Any other 404, such as that of a missing bucket or a proxy, is a failure. |
| Listings | Directory markers are skipped, and so are keys with an empty, `.` or `..` segment or a control character. A truncated page without a continuation token is a failure. |
| Order of listings | On another server than Amazon S3 or MinIO, one further listing tests whether keys come in byte order. If they do not, as on SeaweedFS, or if the credentials refuse that test, each listing reads its whole directory and sorts it. |
| Multipart uploads | From 8 MiB on. Parts have 8 MiB for the first 39 GiB, and then double every 500 parts, which reaches S3's limit of 5 TiB. |
| Late parts | A part is hedged only once the store has returned the MD5 of a part as its ETag. So none is with SSE-KMS, with SSE-C or in a directory bucket, and none on Cloudflare R2. There, a lost request delays its upload by about a minute. |
| Abandoned uploads | A node aborts an upload that it gives up. **Add the lifecycle rule `AbortIncompleteMultipartUpload` to the bucket** for those of a node that crashed. |

## The adaptations to MinIO

| MinIO | vlake | Cost |
| --- | --- | --- |
| Can destroy an object if a write that replaces it is cancelled | Stores every object as a multipart upload, which can be completed only once. So a hedged or late request changes nothing. | Three requests for each put |
| Deletes a part of an upload when another attempt of it arrives | Sends a write of up to 32 MiB as one part, and hedges or repeats it with a second upload. Larger and streamed uploads, and background ones above 8 MiB, repeat a part only after a failure. | A lost request delays those by about a minute. A proxy must accept bodies of 32 MiB. |
| Locks a key for the whole body of a conditional put | Makes the upload's completion conditional, so a writer that is cut off blocks nobody. | Three requests for each commit. If the first takes over 20 ms, it is sent up to 750 ms early. |
| Locks a key for each read, and answers listings without a quorum | Probes the log with reads, and pauses them during a commit. A writer that cannot call the other nodes signals a late put through the store. | A search waits for the commit in progress. If that is stuck, each pause lasts 200 to 600 ms. |
| Can keep a cancelled write on half of its drives, where it is neither readable nor absent | Reads it through a copy, and writes it again. The next node that lists it does that by itself. | |
| Takes an object for absent while too few of its drives are online, as after a rolling restart of three servers | Lists the key before a conditional put, and after a read that misses. After a commit, aborts the other uploads of its key. A call that needs a listed but unreadable object gets 503 until the drives are back. Such an index object is rebuilt. | Two listings for each commit, and one for each probe |
| Keeps the read locks of a server that has stopped for 1 to 2 minutes | Nothing | Writes to a table that was being searched through that server get 503 until then. |
| Evaluates a condition only within one server pool | **Refuses a deployment with several pools.** A node runs 64 trials at its start, and 4 more every 5 s while it commits. Each commit also sends a read that reveals an added pool. | 320 requests at the start, and one for each commit |

## When a request is hedged

A node *hedges* a request that has been silent for three times the usual latency of similar ones, and for at least 100 ms: it sends the
request again, and takes the first answer. So a lost response costs a few round trips. A response that is still arriving is not hedged.
While no similar request completes, the node sends one hedge at a time, so hedges do not add to an overload. While the link to the store has
a queue, an upload is hedged only after its transfer time at 250 KB/s.

## Open cache files, and objects of the store

A running node keeps up to half
of its descriptor limit open, and the space of such a file is freed when the node evicts it or stops.

- A backup deletes the staging files of its destination that have content and no lock.
- On MinIO, a listing omits a table's directory if an object has the same path. So `_tables/TABLE` is created with the table, or by the first node that lists it.
- `_cluster/puts/TABLE` is rewritten every 200 ms while the put is late.
