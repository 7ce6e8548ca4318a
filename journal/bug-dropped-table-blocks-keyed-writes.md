# Keyed writes to a recreated table got 503 while the node read the dropped ones

**Found by** an independent tester of replacements and keys (a model).

**Symptom.** After the drop of a table with 10 million tombstones, keyed writes got 503 without end, and the node exceeded its memory limit.
After 60 drops of one name they got 503 for 8 s, and for 19 s after GC had collected a table of 8,000 entries.

**Cause.** The node loaded the whole last state of each dropped table for its key index, and a call's deadline discarded a partial load.

**Fix.** It reads only the root of the last checkpoint and the keys of the later entries, and keeps its progress after each entry.

**Open.** Each drop names the previous one, so the dropped tables are read in turn, and a collected one entry by entry. A node's first keyed
writes can get 503 until their retries have read them. No fix was tried.

**Tests.** `test_keyed_write_does_not_load_the_tombstones_of_a_dropped_table`. `test_first_keyed_write_after_many_drops_needs_no_retry` is an
expected failure.
