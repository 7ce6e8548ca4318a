# A `get` waited for memory that it held itself

**Found by** an independent tester of the fixes to searches and memory (a model).

**Symptom.** A `get` of 4,000 ids with two rows each, of 1,536 dimensions, got 429 after 2.9 s at each attempt on an idle node of 256 MiB.

**Cause.** The first row of each id can take three quarters of the decoding budget. [The reservation for the further rows and for long ids](get-of-repeated-ids-exceeds-memory-limit.md) drew on the same budget,
and compared only its own size with the capacity. The reservation for `columns` did the same, in a `get` and in a search with long ids.

**Fix.** Each later reservation of a request uses the budget without what the request holds (`MemoryBudget::exclude_reservations`). What can never fit gets 413 at once, and `columns` asks for no more than the remainder.

**Cost.** The reported request gets 413 on a node of 256 MiB. 081f52b answered it.

**Tests.** `get_of_repeated_ids_does_not_wait_for_its_own_memory` in `crates/vlake/tests/end_to_end/memory/large_reads.rs`, and `capacity_without_held_reservations_is_available_at_once` in `vlake-core`.
No test has a request with `columns` in this state.
