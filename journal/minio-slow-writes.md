# Commits on a MinIO whose writes are slow

## The problem

The history check on MinIO failed in CI with 34 responses 503. Its record has 421 stalled writes in seconds 75 to 95, and 33 of those responses in seconds 76 to 86, beside faults that lose or delay 3% of the requests.
[Durable puts](minio-durability.md) had made the chain of writes longer, and a trace showed that it was longer than that entry had counted.

| Writes in sequence | Before | Now |
| --- | --- | --- |
| The data file | 2: a put and its flush | 1 |
| A side object | 4: start, part, completion and flush | 1 |
| The log entry | 3, or 4 if its prepared upload had expired, and at times the abort of the flush's own upload | 3, with the two flushes above beside its part |
| **An append; an upsert with a side object** | **5 to 7; 9 to 11** | **4; 5** |
| The wait for the entry in flight | Up to 5 | Up to 3 |
| A creation | About 20 | About 16 |

Four is the least with these safeguards. The file must be visible before its flush, and durable before the completion. The completion needs a part, because [a plain put holds the key's lock](key-locks.md) while its body arrives. Only a later write makes it durable.

## The changes

| Change | Reason |
| --- | --- |
| The committer flushes a write's objects, from its arrival in the queue until the completion of its entry. A collector flushes those of the posts | The flush then overlaps with the wait and with the part. The files of updates and compactions can be thousands, so their writers still flush them |
| Side objects, the chunks of checkpoints and posts take one request, with [a path for each attempt](append-request-chain.md#a-path-for-each-attempt) | A post needs no flush at all. Chunks were a quarter of the check's writes, and now take 3 requests in place of 5 |
| The limiter hedges the upload, the completion and the flush of an entry one by one. The committer sends no second put | That second put came after three whole puts, which is later than the deadline on a slow store. It also tripled the load when the store became slow |
| A read beside one of those writes is repeated 100 ms after that write | Three of the six requests of a put are reads, and each lost one cost four or five writes |
| The timeout of a put on MinIO is that of four requests | With writes of over a second, no commit could reach its completion within 2 s |
| An upload is prepared again while submissions wait, and a put waits for a start in flight | The prepared upload expired after 750 ms, which is just when it matters. That limit on the age of an unused upload stays, because it protects the parity |
| The abort of competing uploads skips the flush's own | It is one round trip |
| The probes of a node share one sync of an entry, and the writer's announcement ends it | Each of up to 16 probes sent its own flush while the writer's was slow |
| A creation reserves its name beside its activation. Its deadline, and a drop's, is also 40 measured writes | The deadline was 120 reads, which are fast on a slow disk |

## Results

Three nodes with `--small-thresholds` use a MinIO on tmpfs, behind a proxy that delays each `PUT` and `POST`, and drops a share of all requests. They get 50 appends of one row, 50 upserts of 200 rows and 100 searches in 20 s, and then one creation.
These are development builds on a machine with a load average of 120 to 270, one run a cell. The changes were not timed apart.

| Delay of a write; lost requests | Build | Appends with 503 | Upserts with 503 | Median append; upsert, s | Creation |
| --- | --- | --- | --- | --- | --- |
| 0.3 s; none | Before | 19 | 50 | 2.72; 2.91 | 503 |
| | Now, two runs | 0; 0 | 4; 9 | 2.06; 2.39 and 2.16; 2.51 | 5.2 and 5.6 s |
| 0.15 s; 3% | Before, two runs | 7; 11 | 15; 31 | 1.57; 2.24 and 2.09; 2.91 | 503 |
| | Now | 5 | 7 | 1.41; 1.61 | 2.9 s |
| 0.1 s; 3% | Before | 4 | 15 | 1.65; 2.42 | 503 |
| | Now | 2 | 5 | 1.18; 1.30 | 2.1 s |

The first of the two runs at 0.3 s lacked the repeat of reads. In a tester's script with a round trip of 120 ms, the node that is cut off got 503 for 2 of 12 appends in place of 7 of 11, and its committer for 10 of 400 in place of 9.

## What failed

- **All flushes beside the part.** The first version started them with the put. At 0.15 s and 3%, it refused 13 and 15 of the 100 writes, because an entry waited for 10 to 20 more requests, and each loss delayed the whole batch. A flush now starts on arrival, and a submission whose flush is late leaves the queue until it ends. That had 13 too, so its gain is not shown. With the repeat of reads it was 12, on a busier machine.
- **A hedged completion for every conditional put.** Not built: the hedge can be rejected by the object of the first attempt. Only the committer can tell that from a lost race.
- **The history check could not judge any of this.** It ran three times on 8 shared cores, and failed only in `NeverBlocked`. With the drives on tmpfs it had 7 and 19 violations. Of the 19, 18 overlapped 2.3 s in which no request of any node ended. With the drives on a disk that compilers shared, parts took 0.3 to 0.6 s and reads 0.1 to 0.2 s on average for minutes, and it had 124.

## Open

A write behind a busy committer still takes up to 7 writes in sequence, or 8 with a side object. So 503s begin at about 0.3 s a write, and at about 0.1 s if 3% of the requests are lost. The part of the next entry could overlap with the flush of the last one, which saves one more. That needs a plan on a head that is not durable yet, and was not built.

The check sends about 100,000 writing requests, and only a sixth of them are for log entries. Index objects, build claims and markers still take five requests each.

## Tests

`minio_outages/slow_writes.rs` holds or delays the writes of a mock of MinIO. It checks the five rounds of an upsert, and that no completion precedes the flushes.
`concurrent_probes_share_the_sync_of_an_entry_on_a_store_whose_syncs_are_slow_writes` and `table_is_created_and_dropped_on_a_minio_whose_writes_are_slow` run in simulated time.
