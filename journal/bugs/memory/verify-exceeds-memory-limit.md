# `verify` exceeded the memory limit on files that were not indexed yet

**Found by** an independent tester of the operator's tools (a model). 081f52b has it too.

**Symptom.** On an intact table of 24 appends with long string ids, a node of 256 MiB peaked at 376 MiB. The repair of lost file indexes took 412 MiB.

**Cause.** It loaded or restored 16 whole file indexes at once, without a reservation.

**Fix.** Each takes its memory from that for writes, and all calls together at most half of it. An index that exceeds that share is read in parts.
The reads of data files count against the share too. The first fix gave each call its own share, and a tester of it (a model) reached 317 MiB with 16 calls.

**Cost.** Of such an index, only the size and the checksum are checked, and not its row count. A small node checks fewer files at once.

**Limit.** A repair holds one whole index twice, up to 160 MiB. That can exceed the limit of a node that is smaller than the one that took the append.
`repair_of_a_large_file_index_stays_within_the_limit` is an expected failure. Encoding block by block would not help, because one block can hold all long ids.

**Tests.** `concurrent_verifications_share_one_memory_budget`, and `verify_of_large_file_indexes_stays_within_the_limit` in `crates/vlake/tests/end_to_end/memory.rs`.
