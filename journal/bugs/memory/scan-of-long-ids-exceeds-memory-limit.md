# A scan held its long ids in no budget

**Found by** the test that [counts each operation's allocations](../../request-memory.md), at its first run.

**Symptom.** One page of 1,000 ids of 8,000 bytes allocated 23 MB beyond its reservations. By inference, a page of 10,000 ids of 16 KiB takes 480 MB.

**Cause.** A page reserved 1 KiB a row. A `get` knows its ids from the request, and a search charges its results, but a scan did neither.

**Fix.** `IdAccount` charges each long id to the decoding budget as it is read. If that fails or exceeds half of the budget, the further ids are dropped and the page is halved.

**Cost.** Such a page reads its ids once for each halving.

**Tests.** `scan_of_long_ids_returns_all_rows_within_the_limit` and `each_operation_allocates_at_most_its_reservations_and_a_constant` in `vlake`.
