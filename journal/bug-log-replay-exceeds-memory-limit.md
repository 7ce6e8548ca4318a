# A replay of large deletes exceeds the memory limit

**Open.**

**Found by** reading the code, and then measured.

**Symptom.** A node of 256 MiB accepted 40 deletes of a million ids each, and peaked at 188 MiB. A new node of the same size then peaked at 289 and
300 MiB in two runs. With 500,000 ids in each delete it stayed at 174 MiB.

**Cause,** from reading. `Log::stream_entries` loads 32 entries ahead with their side objects, outside every budget.

**Options.** None was built. An entry names a side object without its size, so the read-ahead cannot be bounded by bytes. A smaller read-ahead would
slow every replay of small side objects by up to 16 times, and a HEAD request for each would double its latency. A fix should store the size in the entry.

**Test.** `replay_of_large_deletes_stays_within_the_limit` in `crates/vlake/tests/end_to_end/memory.rs` is expected to fail.

**Other memory outside the budgets.** Two further suspects stayed within 256 MiB: a replacement of a file of 3 million rows, nearly all deleted (167 MiB),
and an attribute of 8,000 bytes that was added to 30,000 rows during their build (164 MiB). The models and a build's byte ranges at 4 billion rows were not measured.
