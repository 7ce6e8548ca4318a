# Slow uploads took more memory than their received bytes

**Found by** an independent tester of the fixes to indexing and limits (a model). The fix of
[the slow body](../loads/slow-body-holds-upload-budget.md) caused it.

**Symptom.** 1,200 uploads that had each sent 6,000 bytes took a node of 2 GiB to 2,536 MiB. A delete that had sent 1 MB held all the memory for
bodies on a node of 128 MiB, so appends got 429.

**Cause.** A slow body gave back its reservation, but kept a buffer of its declared size. With transparent huge pages, its first bytes made 2 MiB
resident. And its reservation included what would be parsed from the received bytes, which for a delete is 32 times their size.

**Fix.** Up to 8 MiB, the buffer of a slow or a chunked body grows with its reservation. Above that, the reservation includes one huge page. A body
keeps the memory for its parsing only while its missing bytes would arrive within 1 s. Otherwise it reserves that at its end.

**Cost.** The first 8 MiB of such a body are copied up to nine times. A slow or chunked delete or batch can get 429 after its last byte.

**Not reproduced.** Uploads whose Parquet pages are large stayed within the limit: six concurrent ones with a page of 10 to 46 MB each, followed by
searches and lookups, took a node of 512 MiB to at most 326 MiB.

**Tests.** `slow_upload_allocates_only_the_memory_of_its_received_bytes`, which shows the bug only where the kernel offers transparent huge
pages, and `slow_delete_holds_no_memory_for_its_parsing` in `crates/vlake/tests/end_to_end/memory/slow_clients.rs`.
