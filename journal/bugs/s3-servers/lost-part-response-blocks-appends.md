# One lost response to a part failed the appends to other tables

**Found by** an independent tester of the storage fixes (a model). A regression of [unhedged parts on MinIO](hedged-part-fails-large-put-on-minio.md).

**Symptom.** An append of 40 MiB lost one response and took 32 s. Meanwhile, appends of 5 MiB to another table got 429 or 503.

**Cause.** The part kept its permit of 8 MiB until its timeout, and the write class starts with a limit of 4.5 MiB. As a late request, it also lowered
that limit below what the large append had reserved at its admission.

**Fix.** An unhedged request releases its permit at the moment when another would be hedged, so not while it may be uploading over a full link. It signals
no congestion if a similar request that began later has completed. Neither sends a part again.

**Cost.** A part that is only slow can exceed the limit, as its hedge did before. The large append still waits for the part's timeout.

**Test.** `lost_response_to_an_unhedged_part_does_not_block_other_writes`.
