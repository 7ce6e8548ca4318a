# MinIO's key locks

**Partly superseded.** Probes [no longer list the log](#the-listings-are-gone).

**Problem.** MinIO locks a key for each read, so nodes paused their probes during each commit, and searches waited for the pause. It also
locks the key of a conditional put before it reads the body. A node that was cut off halfway through a delete of 2,000 ids gave every
healthy node 503 for searches and appends. The workaround was enabled for every endpoint outside Amazon.

| Request to one MinIO server on tmpfs, 900 keys in the directory | Median | While a cut-off put holds the key |
| --- | --- | --- |
| GET of an absent key | 0.8 ms | Blocks |
| Listing of one absent key | 2.3 ms | 4 ms |
| Conditional put | 4.9 ms | |
| Multipart upload with a conditional completion | 13.8 ms | Blocks |

| Option | Verdict |
| --- | --- |
| Entries that fit in one packet | A batch does not fit, and a proxy can cut any body. |
| The entry in the headers of an empty put | It cannot be cut, but a copy to a directory would lose the log. |
| Acknowledge commits late, and let searches reuse older probes | Freshness would depend on clocks. |
| Probe with a listing | Chosen. An earlier entry had rejected it for its price on S3, where it is not used. It alone leaves appends blocked. |
| Store entries as multipart uploads | Chosen. MinIO takes the lock only after the completion's body has arrived, so no writer can hold it. |
| A setting in place of the endpoint | With its default, MinIO would have the fault. |
| Recognize MinIO by the headers of one 404 | Chosen. One of them should pass a reverse proxy; that was not run. |

## Results

With the writer cut off, 0.1.0 answered a search and an append on a healthy node with 503. Now they took 0.01 s and 0.34 s.

Two MinIO servers, 4 query nodes, 400 searches and 2 appends a second for 15 s, old and new alternately. The machine was shared and
overloaded, and the new binary was a development build, so the runs disagree:

| Run | Search p99, 0.1.0 | Search p99, now | Append p50, 0.1.0 | Append p50, now |
| --- | --- | --- | --- | --- |
| 1 | 99 ms | 22 ms | 22 ms | 39 ms |
| 2 | 36 ms | 29 ms | 33 ms | 61 ms |
| 3 | 15 ms | 110 ms | 21 ms | 115 ms |

So the pause is gone by construction, but its gain in the p99 is not shown here. An append costs about twice as long. A listing reads
the log's directory on every drive, and that cost was not measured on a large MinIO.

## A listing of one key lost entries

**Wrong guess:** that a listing only reads. A load on four MinIO servers lost log entry 321, whose put had returned 200. MinIO answers
`max-keys=1` with a lookup of the object that takes no lock. If only some drives have the object yet, that lookup deletes it as the debris
of a failed write. Every test had used one drive, where an object appears at once. Release 0.1.0 probes with GET and is not affected.

| Plain puts beside four probing clients, 12 s | Lost with `max-keys=1` | Lost with `max-keys=2` |
| --- | --- | --- |
| 2 drives, no parity | 263 of 1,606 | 0 of 1,292 |
| 8 drives, 2 for parity | 48 of 860 | 0 of 830 |
| 4 drives, 2 for parity | 0 of 1,123 | Not run |

The probe now asks for two keys, which takes the path of every other listing. All MinIO tests run on two drives, and
`minio_keeps_every_entry_that_is_probed_during_its_put` fails at its first entry with the old value.

## Listings only during a put

A listing reads every drive. On eight loaded servers it took 90 to 155 ms, and on four it filled the servers' CPU, which made commits slow too.

| Request, median on an idle machine, 900 keys in the directory | 1 server, 2 drives | 4 servers, 8 drives |
| --- | --- | --- |
| GET of an absent key | 1.5 ms | 3.3 ms |
| Listing of that key | 2.7 ms | 5.1 ms |
| Conditional put | 3.1 ms | 6.0 ms |
| Multipart upload: start; part; completion | 2.0; 3.2; 3.8 ms | 2.7; 10.6; 10.9 ms |

| Option | Verdict |
| --- | --- |
| Another request that takes no lock | Reads of tags and of the ACL take it too. Listings with a delimiter and of versions cost the same. |
| Start the next entry's upload in advance | Removed, because it [lowered the parity](bugs/s3-servers/rolling-restart-of-minio-loses-acknowledged-writes.md) of an entry. By itself it gained 0 to 2 ms, because the listings slowed the other requests. |
| Two probing nodes in place of four | Halved the appends' p50 on four servers, and leaves the listing in every search. Removed. |
| Probers list the key's open uploads, which is cheap and takes no lock, and avoid the lock while there is one | Not built. It needs no message, but adds a request to each probe, and excludes an upload that is started in advance. |
| An empty conditional put with the entry in its headers, rewritten afterwards | Not built. One request, but a copy of the bucket would lose an entry whose writer died in between. |
| The committer announces each put, and waits for no answer | Chosen. Reads in flight end during the part's upload. A node that does not reach all others uses listings, so a writer that is cut off from its peers is not starved. |

Four query nodes and MinIO on one idle machine of 8 cores, with 3 appends a second. Each row is one run, beside a run of release 0.1.0.

| Servers | Searches a second | Design | Append p50, ms | 0.1.0 | Search p99, ms | 0.1.0 |
| --- | --- | --- | --- | --- | --- | --- |
| 1, on disk | 1,500 | Always a listing | 26.3; 30.1 | 17.5; 19.4 | 12; 13 | 9; 10 |
| 1, on disk | 1,500 | With the upload started in advance, development build | 26.1; 27.8 | 17.5; 19.4 | 14; 15 | 9; 10 |
| 1 | 1,500 | Chosen | 13.0 | 10.6 | 8 | 7 |
| 4 | 600 | Always a listing | 96 | 24 | 50 | 18 |
| 4 | 600 | The same with two probing nodes | 51 | 24 | 31 | 18 |
| 4 | 600 | Chosen, development build, with the machine saturated | 82 | 24 | 39 | 18 |
| 4 | 200 | Chosen | 34 | 18.5 | 21 | 11 |

On four servers an append still takes 15 ms longer than with 0.1.0, which is the price of the part and the completion over one put. It buys
that no writer can hold the lock. A writer outside the cluster announces nothing, and competes with the probes as it did in 0.1.0.

## The listings are gone

A listing [proves no absence](bugs/s3-servers/minio-without-read-quorum-returns-deleted-row.md), so probes read again, and pause during a put. The
conditional completion stays, and [every other put](bugs/s3-servers/hedged-put-destroys-acknowledged-file-on-minio.md) is now a multipart upload too.
