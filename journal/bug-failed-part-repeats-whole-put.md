# One failed part repeats a whole put of 8 to 32 MiB on MinIO (open)

**Found by** an independent tester of the storage fixes (a model). A regression of [unhedged parts on MinIO](bug-hedged-part-fails-large-put-on-minio.md).

**Symptom.** With `SlowDownWrite` for 20% of the parts, 3 of 35 appends got 503, against none before. One run sent 1,264 MiB against 844 MiB. No data is lost.

**Cause.** Each attempt of `upload_parts` has its own upload, so a failed part discards the others. The 3 s of `retry_timeout` allow few whole attempts.

**Not fixed.** Both options were rejected by reasoning, without a trial.

| Rejected | Reason |
| --- | --- |
| Repeat the part within its upload after an error response | The earlier attempt may still run. A proxy can answer 502 to 504 for it. MinIO answers `SlowDownWrite` for a lost write quorum, and stops waiting for a drive's `RenamePart` at a deadline. A late attempt can delete the stored part during the completion. |
| A longer `retry_timeout` | It sends still more to a store that throttles. |

Larger and streamed uploads do repeat a failed part within their upload, and read it back after the completion.

**Test.** `throttled_part_does_not_repeat_the_other_parts_of_a_put` is expected to fail.
