# A slow reader of a large `get` blocked other clients

**Found by** an independent tester of the fixes to indexing and limits (a model). The fix of
[the large `get`](../memory/large-get-exceeds-memory-limit.md) caused it.

**Symptom.** While one client read a large response slowly, batches and other lookups got 429 until it was disconnected.

**Cause.** The rows of a `get` or a sample held the budget of results, and up to three quarters of that of decoding, until their last byte was sent.

**Fix.** If the node has waited 0.2 s for the client, and another request waits for one of those budgets, the unsent rows are freed. The node keeps
their positions, and reads them again from the same snapshot in pages of about 512 KiB of text. A sample draws its remaining rows again.
Disconnecting the client was not chosen, because it could never finish beside steady batches.

**Cost.** Such a response is slower, and its connection is closed if its snapshot expires meanwhile. The pages are in no budget, so a node serves one
such client for each 8 MiB of its limit, and disconnects further ones.

**Tests.** `slow_reader_of_rows_blocks_no_other_client_and_gets_the_rows_of_its_snapshot` and `slow_reader_of_a_sample_blocks_no_other_client` in
`crates/vlake/tests/end_to_end/memory/slow_clients.rs`.

**Limits.** The response of a search still holds its memory, and that of its columns, until its client has read it.
