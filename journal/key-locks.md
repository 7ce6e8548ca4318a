# MinIO's key locks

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
