# A hedged part failed a large put on MinIO

**Found by** `minio_object_is_not_rewritten_by_a_late_copy_of_any_request_of_its_put`, which failed once on a saturated machine: its put of 9 MiB got `InvalidPart`.

**Cause.** Above 8 MiB, each part was hedged within one upload, and the first response cancelled the other attempt. MinIO deletes a stored part
before it moves another attempt of it into place. If the completion or the cancellation meets it between those steps, the upload has lost the part.

**Acknowledged objects.** No part reaches an upload after its completion, which that test shows. A part that vanished during the completion was found by
the read of each repeated part. That read also passes if only some drives have lost the part, so by reasoning an object could get less parity than it should.

**Fix.** On MinIO, a part is not hedged within its upload. A put of up to 32 MiB outside the background class is hedged as a whole, with an
upload for each attempt, as small puts already were. The parts of other uploads are repeated only after a failure, and are then still read back.

| Rejected | Reason |
| --- | --- |
| A part number for each attempt | `object_store` completes only consecutive numbers. |
| Let the other attempt run to its end | It still races the completion. |

**Cost.** On MinIO, a lost request or response delays a larger put or a streamed upload until the part's timeout, about a minute.

**Tests.** `hedge_of_a_large_put_has_its_own_upload_on_minio` and `slow_part_of_a_streamed_upload_is_sent_once_to_minio`, with a scripted server.
The race did not repeat on a real MinIO in nine runs with pauses, so the cause is from reading.

**Open.** The delay remains. `lost_response_to_a_part_delays_a_large_put_by_a_few_round_trips` is an expected failure.
