# Keyed writes to a recreated table got 503 while the node read the dropped ones

**Found by** an independent tester of replacements and keys (a model).

**Symptom.** After the drop of a table with 10 million tombstones, keyed writes got 503 without end, and the node exceeded its memory limit.
After 60 drops of one name they got 503 for 8 s, and for 19 s after GC had collected a table of 8,000 entries.

**Cause.** The node loaded the whole last state of each dropped table for its key index, and a call's deadline discarded a partial load.

**Fix.** It reads only the root of the last checkpoint and the keys of the later entries, and keeps its progress after each entry.

An independent tester of histories (a model) then saw 503 for 13 s after 96 drops. Each drop names the previous one, so the tables were read in
turn. A node now finds a chain of over two drops through a listing of the key pointers, and reads and searches 64 tables at once. The chain
supplies any table that the listing misses.

**Open.** A collected table is read entry by entry. After some thousands of commits, a node's first keyed writes get 503 until their retries
have read it. A fix needs a stored summary of its keys that outlives the table, and none was tried.

**Tests.** `test_keyed_write_does_not_load_the_tombstones_of_a_dropped_table`, `test_first_keyed_write_after_many_drops_needs_no_retry`,
`first_keyed_commit_after_200_drops_ends_within_one_call`. `first_keyed_commit_after_the_collection_of_a_long_table_ends_within_one_call` is an
expected failure.
