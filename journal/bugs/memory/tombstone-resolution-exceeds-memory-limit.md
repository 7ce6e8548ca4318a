# Reads of long ids exceeded the memory limit

**Found by** an independent tester of the fixes to indexing and limits (a model).

**Symptom.** Deletes during a build, on a file with 17,000 ids of 16,000 bytes, took a node of 128 MiB to 574 MiB.

**Cause.** Ids were read in pieces of 65,536 rows, whatever their size, and a job above its task's memory still runs. Besides
`ResolveTombstones`, the id index, lookups and replacements read those pieces.

**Fix.** A piece ends where its text would exceed that of its first page by 2 MiB.

**Cost.** More and smaller reads for ids of over about 30 bytes, and one more decoding of a small file's layout.

**Tests.** `tombstone_resolution_with_long_ids_stays_within_the_limit` in `crates/vlake/tests/end_to_end/memory/large_reads.rs`.
