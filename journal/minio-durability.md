# Durable writes on MinIO

## The problem

MinIO [loses its newest objects](bugs/s3-servers/minio-loses-commits-at-power-loss.md) at a power loss. `strace` of RELEASE.2025-01-20 shows what each request does on each drive:

| Request | Synchronous writes | Last step |
| --- | --- | --- |
| Put | `xl.meta` in a temporary directory | A rename, not synced |
| Start of an upload | `xl.meta` of the upload | That write |
| Part | The part, and its `.meta` | That write |
| Completion | `xl.meta` of the upload | A rename, not synced |
| Abort | None | A rename, not synced |

The journals of ext4 and XFS are ordered, so a later synchronous creation of a file commits every earlier rename on that file system.

## Options

| Option | Verdict |
| --- | --- |
| Require the mount option `dirsync` | It kept the commit in the tester's 4 runs. But a node cannot check it, and the default would still lose data |
| Put a second small object | One request. But a hash assigns each key to an erasure set, so on a large deployment it reaches other drives. It also leaves an object |
| Set a tag on the same key | The same drives, but it takes the key's write lock, for which the probes compete, and needs another permission. Not built |
| Upload a part to a second upload of the key | The first plan, on the **wrong guess** that the start of an upload is not synced. The trace showed that it is |
| **Start an upload of the same key, and abort it in the background** | One request in sequence, on the right drives, without a lock |

The request is sent by `LimitedStore`, and not by the S3 client below it. There a lost response would have repeated the whole put. Now it is hedged by itself.

Every put gets it, also a heartbeat's. A list of the puts that need it would be one more thing that each caller must remember.

That request also succeeds for an object that is lost already, so [a slow one is confirmed](minio-flush-confirmation.md).

## Readers

A writer can die between its put and that request. A repeat of its write is then acknowledged from the entry, by another node. So `Store::sync` sends the request too, unless a peer has reported
the entry as its head. The first design would have stopped all searches on a MinIO that is full, has lost its write quorum, or denies the node's writes. A reader therefore goes on after those refusals.
In those states, an entry whose writer died within that one request stays undurable until the drive's next periodic commit.

The abort of competing uploads moved to the same two places. It ran in the background before, which left [a late completion](bugs/s3-servers/rolling-restart-of-minio-loses-acknowledged-writes.md) a window.

## What failed

The first version made the loser of a race fail with `NoSuchUpload`, because the winner had aborted its upload. Only log entries had had that, and their writers read the log after any error.
The check at a node's start races two puts on purpose, and failed in a test on a real MinIO. An aborted conditional put now counts as rejected.

## Cost

An append took six writing requests in sequence in place of four, and each put takes two more requests in all. [A later change](minio-slow-writes.md) brought it back to four. Nothing changes on other stores.
In a tester's script with a distant MinIO, the median append rose from 0.27 s in one run to 0.47 to 0.50 s in three, and the slowest beside a slow committer from 1.5 s to 2.0 to 2.2 s. On a loaded machine, 3 of 240 then got 503.
**At 120 ms, a node that is cut off from its busy peer got 503 for 6 of 11 appends, and with 6ef9239c for none.** That is [open again](bugs/commits/cut-off-node-starves-behind-busy-committer.md). The fix stays, because a lost commit is worse.
The median's rise is more than two round trips explain. The listing of competing uploads probably finds the new request's own upload, and aborts it too. [Creations](bugs/s3-servers/creation-misses-deadline-on-distant-minio.md) suffer most.

`Store::sync_all` cannot name the keys that others have written or deleted, so it starts uploads with keys that [reach every erasure set](bugs/s3-servers/sync-misses-erasure-sets.md).
