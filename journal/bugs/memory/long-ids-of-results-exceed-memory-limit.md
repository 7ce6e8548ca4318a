# A batch whose results had long ids exceeded the memory limit

**Found by** the model that fixed [the builds with long ids](long-string-ids-exceed-memory-limit.md).

**Symptom.** 120 vectors with 100 results each, whose ids had 16,000 bytes, took a node of 128 MiB to 424 MiB.

**Cause.** A search reserved 1 KiB for each result, whatever its id.

**Fix.** A request for more than 32 results from a table with string ids estimates the mean id from the layouts of eight files. It reserves three
times the text beyond 256 bytes for each id from the decoding budget before it searches, and what is missing as its results arrive.

**Cost.** A request whose ids have more than a quarter of the decoding budget gets 413. The first such request on a snapshot may read file chunks.

**Tests.** `batch_of_searches_with_long_ids_stays_within_the_limit` in `crates/vlake/tests/end_to_end/memory.rs`, and
`searches_whose_long_ids_do_not_fit_are_refused_within_the_limit` in `memory/large_reads.rs` beside it.

If only a few files have long ids, the estimate misses them, and the candidates [omit them](../../long-values-of-candidates.md).
