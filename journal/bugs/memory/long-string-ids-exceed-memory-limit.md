# Long string ids exceeded the memory limit

**Found by** an independent tester of limits and guards (a model).

**Symptom.** 10,000 rows with ids of 16,000 bytes took a node of 512 MiB to 1,925 MiB, without any search.

**Cause.** The ground truth of a build copied the id of each of 24 neighbors of 512 queries, several times, and that of each candidate during its
scan. The estimates of loaded files, of file indexes and of an upsert's ids left out the text.

**Fix.** A neighbor in a ground truth keeps only a 128-bit digest of an id above 256 bytes, and recognizes its tombstone by that digest. The stored
format is unchanged. The three estimates include the text.

**Cost.** A table with such ids hashes its long tombstones for each batch of recall measurements. The estimate of the text is up to three times too
high, so fewer files with string ids are cached, and an upsert whose ids alone have over a fifth of the decoding budget can get 413.

**Tests.** `build_with_long_ids_stays_within_the_limit` in `crates/vlake/tests/end_to_end/memory.rs`, and
`long_ids_are_not_copied_and_their_deletes_are_recognized` in `crates/vlake-table/tests/table/ground_truth.rs`.

The ids of [search results](long-ids-of-results-exceed-memory-limit.md) were a separate bug.
