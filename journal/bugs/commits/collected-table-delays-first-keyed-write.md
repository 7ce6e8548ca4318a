# A collected table delays the first keyed write to its name (open)

**Found by** an independent tester (a model).

**Symptom.** A table with thousands of commits was dropped within the last day, and created again. A node's first keyed writes get 503.

**Cause.** GC has deleted its checkpoints, so the node reads its keys entry by entry.

**Why it is open.** [The partial fix](dropped-table-blocks-keyed-writes.md) keeps the progress between calls. A summary of the keys that outlives the table was not tried.

**Test.** `first_keyed_commit_after_the_collection_of_a_long_table_ends_within_one_call` in `vlake-catalog` is an expected failure.
