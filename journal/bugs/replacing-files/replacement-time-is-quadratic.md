# The time of a replacement was quadratic in its rows

**Found by** an independent tester of the clients (a model). The [fix for new rows](replacement-loses-new-row-after-earlier-delete.md) had caused it.

**Symptom.** On a node with 256 MiB, a compaction of 12 million rows did not end within the Python client's timeout.

**Cause.** Each partition of the hashes that fits in memory took a pass over all ids of both sides.

**Fix.** The ids are read once. With several partitions, their hashes go to temporary objects of the store, sorted by partition. A summary of
each side would skip the work only for a compaction without any deleted, new or repeated id.

**Cost.** Such a replacement, also as a dry run, writes and reads 25 bytes for each row of both sides, and twice that beyond 256 partitions. It
remains slower than in 081f52b, which compared no ids unless rows were deleted. A call that is cancelled starts again.

**Test.** `reads_of_a_replacement_are_not_quadratic_in_its_rows` in `vlake-table`.
