# Confirming a flush on MinIO

## The problem

A [flush](minio-durability.md) is the start of an upload. It [succeeds whether or not the object exists](bugs/s3-servers/flush-succeeds-for-lost-object.md), so a power loss between a put and its flush went unnoticed.
The [chain of a commit](minio-slow-writes.md) is already at its limit on slow disks, so the fix must not lengthen it.

## Options

None was timed. The counts are those of the code.

| Option | Verdict |
| --- | --- |
| Read the object after each flush | Always right, but one more round trip in each commit, and a request for each object |
| Read it beside each flush | No round trip, but not right: the read can precede the power loss, and the flush follow it |
| Flush with a request that needs the object, such as a tag | It takes the key's write lock, for which the probes compete, and needs another permission |
| Read only after a flush that was repeated | A proxy that waits makes one attempt span the outage |
| Read only after a flush that took over a second | The tester's proposal. It misses an outage before the flush starts, such as one that delays the put's response, or a forwarded write |
| **Bound the time from the last proof of existence to the end of the flush** | Chosen |

A power loss needs a boot and a start of MinIO before the next request succeeds. So if the flush ends within a second of the *start* of a request that has stored or found the object, no power loss lies between them.

| Case | Further requests | Further round trips |
| --- | --- | --- |
| The node's own write began less than 0.5 s before the flush, and both end within 1 s | None | None |
| It is older, or another node's, as for a forwarded or posted append | One read beside the flush | None |
| The flush ends over 1 s after that write or read began | One read after it | One read |

The decision is made in each attempt of the flush, so the hedge of a lost one has its own read, and adds no round trip either.

## What the read compares

Existence is not enough. A power loss also undoes a replacement, such as that of a backup's placeholder, and another writer can take a lost entry's number.
So a put-if-absent compares its whole content, and a put does up to 1 MiB. Larger objects are compared by size: they have new paths, or repair a damaged object, whose checksums still fail if the repair is undone.
The ETag was not used, because the completion's response may be lost.

## After a loss

| Write | Result |
| --- | --- |
| A put or a put-if-absent | It is sent again |
| An upload in parts | It fails with `Unavailable`, because its content is no longer in memory |
| A log entry | It counts as rejected, and the committer reads the log and plans again |
| A file or side object of a submission | The entry is not completed. The next plan refuses that submission with 503, and keeps the others |

The first design let a lost file fail the flush like any error. Reading the committer showed that a post with such a file would then fail each entry that collects it. GC and a purge's fence also make files absent,
so the loss is checked after the rules of `apply`, whose error lets the writer start again.

## Limits

- A server that is back within a second of a power loss [is noticed only by a purge and a backup](bugs/s3-servers/instant-restart-loses-a-write.md).
- A reader's sync counts from its own start, and compares no content. A node that has read an entry before the power loss is still [outside the assumptions](../docs/guarantees.md#assumptions).
- `Store::sync_all` has no object to confirm. `activate` therefore also syncs before its checks on MinIO. A power loss between a backup's deletions and its last sync brings those objects back until the next backup. That was not reproduced.
