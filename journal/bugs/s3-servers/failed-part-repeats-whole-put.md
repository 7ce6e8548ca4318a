# One failed part repeated a whole put of 8 to 32 MiB on MinIO

**Found by** an independent tester of the storage fixes (a model). A regression of [unhedged parts on MinIO](hedged-part-fails-large-put-on-minio.md).

**Symptom.** With `SlowDownWrite` for 20% of the parts, 3 of 35 appends got 503, against none before. One run sent 1,264 MiB against 844 MiB. No data is lost.

**Cause.** Each attempt of `upload_parts` has its own upload, so a failed part discards the others. The 3 s of `retry_timeout` allow few whole attempts.

**Fix.** Such a put is one part. An attempt then fails as often as one request does, and no stored bytes are discarded. No part is sent twice within an upload, so a late
request still cannot touch the object. With 20% of the part requests throttled by a proxy, 35 appends of 29 MiB sent 1,625 MiB against 2,845 MiB, with their file indexes.
The slowest took 1.6 s against 3.3 s. Neither run got a 503.

**Cost.** The bytes go through one connection, and a proxy must accept a body of 32 MiB. Without faults, the median append took 0.27 s against 0.25 s, on a busy machine
with a local MinIO. If each connection's rate is limited, such a put takes about twice as long. An independent tester (a model) measured appends of 29 MiB at a round trip of
50 ms: 2.3 to 2.9 s against 1.2 to 1.7 s at 20 MB/s, and 8.5 s against 4.1 s at 5 MB/s. A fault whose probability grows with a request's size still repeats the whole put.

These options were rejected by reasoning, without a trial.

| Rejected | Reason |
| --- | --- |
| Repeat the part within its upload after an error response | The earlier attempt may still run. A proxy can answer 502 to 504 for it. MinIO answers `SlowDownWrite` for a lost write quorum, and stops waiting for a drive's `RenamePart` at a deadline. A late attempt can delete the stored part during the completion. |
| A new part number for each attempt | The numbers must ascend with the offsets, so each such object would have gaps, which `object_store` cannot complete. |
| A longer `retry_timeout` | It sends still more to a store that throttles. |

Larger and streamed uploads do repeat a failed part within their upload, and read it back after the completion.

**Test.** `throttled_part_does_not_repeat_the_other_parts_of_a_put` checks that no stored byte is sent again. As an expected failure it had counted the requests for three parts.

**Cost on slow connections.** An independent tester of stores (a model) appended 29 MiB. At 20 MB/s a connection that took 2.3 to 2.9 s in place of 1.2 to 1.7 s, and at 5 MB/s 8.5 s in place of 4.1 s. None failed.
