# A replay of large deletes exceeded the memory limit

**Found by** reading the code, and then measured.

**Symptom.** A node of 256 MiB accepted 40 deletes of a million ids each, and peaked at 188 MiB. A new node of the same size then peaked at 289 and
300 MiB in two runs. With 500,000 ids in each delete it stayed at 174 MiB.

**Cause.** `Log::stream_entries` loaded 32 entries ahead with their side objects, outside every budget.

**Fix.** The replay asks the store for the size of each side object, and loads only as many ahead as would fit into the catalog's cache. A size
in the entry would not help the logs of earlier releases.

**Cost.** One HEAD request for each side object that is not cached. These run ahead of the loads, so a replay takes one more round trip. The side
objects of one entry are still loaded together.

**Test.** `replay_of_large_deletes_stays_within_the_limit` in `crates/vlake/tests/end_to_end/memory.rs`.

**Other memory outside the budgets.** Two further suspects stayed within 256 MiB: a replacement of a file of 3 million rows, nearly all deleted (167 MiB),
and an attribute of 8,000 bytes that was added to 30,000 rows during their build (164 MiB). See also [the models](large-model-exceeds-memory-limit.md) and
[a build's byte ranges](byte-ranges-of-build-are-outside-budget.md).
