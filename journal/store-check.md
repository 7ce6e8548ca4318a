# What a node checks of an S3-compatible server, and how it adapts

An audit of object stores (by a model) found servers on which vlake lost commits, omitted files or failed uploads. Figures marked *audit* are those of its
prototypes. Nothing here has run on Amazon S3, R2 or Google Cloud Storage.

## Put-if-absent without a lock

SeaweedFS 4.09 evaluates `If-None-Match` and then writes, without a lock. The check at start was one race of four puts. It passed 7 of 40 starts (*audit*), so a
restart loop got through, and two nodes then lost an acknowledged append within 49 appends, in 3 of 3 runs (*audit*).

| Check | Starts that passed on SeaweedFS 4.09 | Start on SeaweedFS 4.18 |
| --- | --- | --- |
| One race of 4 puts | 3 of 40; later 0 of 40 and 11 of 600 | 0.3 s; 3 of 8 starts took 3.6 to 13.7 s |
| And 32 races of 4 puts at once | 0 of 40 | 8.2 s |
| And 64 races of 2 puts at once (chosen) | 0 of 600; the first race had passed in 12 | 2.4 to 2.6 s |

Each start had a new prefix, so the record of a failure played no part. The node and the server shared three cores of a busy machine.
SeaweedFS 4.18 is atomic, but a put that meets a locked key sleeps before it tries again, so the number of puts in a race sets the time.

- **The races run below the limiter.** Its minimum limit is 8 small requests, and a queue starts the puts of a race at different times.
- **Only S3 pays.** A directory gets its atomicity from the kernel, and MinIO has [its own trials](bugs/s3-servers/minio-with-two-pools-loses-acknowledged-appends.md). Both send no further request.
- **A failure is recorded in the store.** moto failed 1 of 300 races (*audit*), and no check that fits in a start detects that reliably. With the record, one detection by any node stops all later starts.
- **Throttled races are paced.** At first a round without an outcome failed the check, and the limiter began all 64 races again. On an atomic mock with a limit of 50 writes a second, the node sent
  154,000 requests, left 1,584 objects and exited after 64 s (an independent tester, a model). Now each round follows after a second, with one race more than the last one decided, and failed deletes are repeated.
  A race whose second put was throttled counts only in a round in which every race had a winner, because a limit on all writes would otherwise pass a server without a lock.
- **The first race records its failure too.** It did not at first, so a server that failed only that race passed the next start. An independent tester (a model) showed that on a mock.
- **Not built: a record of a success.** It would make later starts free, but would survive a downgrade of the server and a copy of the store.
- **Not built: withholding the last byte of each body** until all requests are sent. That exposed SeaweedFS 4.09 in 100 of 100 races (*audit*). `object_store` takes only
  complete bodies, so it needs a second HTTP client with the same proxy and TLS settings.

## The order of a listing

A listing resumes after its last path: after a hedge, after a retry, and for the next page of `add-files`. SeaweedFS sorts by path segment, so `images/` precedes `images-v2/`.
With one slow page, `add-files` registered 1,100 of 1,150 files on SeaweedFS 4.18 and exited with 0. It now registers all.

| Option | Why not, or why |
| --- | --- |
| Repeat pages by their continuation token | The pages of `add-files` still resume by path. |
| Detect a key that is out of order | By then, earlier keys were returned, and a listing that ends early never sees it. It remains as a second check: the listing fails, and later ones sort. |
| Write two objects at start, and list them | A source is read-only, and can be the only S3 location of a node. |
| **List after `DIRECTORY.~`** | Only in byte order does that return `DIRECTORY/...`. Any existing key will do, so it writes nothing. |

Until the test has passed, a listing reads all its pages and sorts them. The test runs only if that would cost more: the first page is truncated, or the listing has an offset.
A negative answer is not kept, because a directory that is deleted meanwhile gives one too.

## Hedged parts

The attempt that loses can still replace a part. Where ETags differ between attempts, the completion then gets `InvalidPart`: a 15 MB append got 503 on a mock. If that hits 0.1% of
parts, which is a guess, 95% of the uploads of 24 GB fail (*audit*).

| Option | Why not, or why |
| --- | --- |
| After `InvalidPart`, take the ETags from `ListParts` | It needs a further permission, and does not help on R2, where a failed attempt loses the part. |
| Send the hedged parts again | They would stay in memory until the completion. |
| Give each attempt its own part number | It halves the largest object, and a directory bucket requires consecutive numbers. |
| **Hedge only after an ETag has equaled its part's MD5** | One hash for each process. The first parts of a process are not hedged, and none with other ETags. |

A part that is repeated after a timeout can still be replaced by its first attempt. The upload then fails, and nothing is lost.

## The clock object

All nodes wrote `_cluster/clock`. R2 and Google Cloud Storage accept one write a second to a key, and 6 of 16 `gc` calls on three nodes got 503 on a mock of that (*audit*).
One object for each process would need a rule for its deletion, and one node's own calls would still collide. Reusing a reading for a second would delay the expiry of snapshots.
So there are 32 objects. A node starts at the one that its random writer id selects, and takes the next within a second.

## Tests

`crates/vlake-storage/tests/s3_servers.rs` has a server with each deviation.

## A leftover object

`minio_keeps_the_contract` once found the object of the first race after the check had deleted it. The first put on MinIO waits for the trials of the pools, so it was hedged, and the losing
attempt's completion, which is never cancelled, arrived after the delete. The object's seeded name showed which check had written it. Conditional puts below `_checks/` are no longer hedged.

## The requests of the check

At its start, and for the destination of each backup, a node sends four put-if-absent requests for one name at once. It refuses a store
that lets more than one succeed, because commits would be lost there.

An S3-compatible server that evaluates the condition without a lock fails only some of these races. So on S3 the node runs 64 more
at the same time, of two puts each, which takes 193 small requests. If the server throttles them, the node repeats them once a second, at the rate that the server accepts.
