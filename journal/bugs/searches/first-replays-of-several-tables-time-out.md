# The first replays of earlier snapshots wait for each other (open)

**Found by** an independent tester (a model).

**Symptom.** Concurrent searches of earlier snapshots with very many deletes get 503 until those are cached, or always on a node without spare memory.

**Cause.** Large replays take turns, which [bounds their memory](../memory/replays-of-many-tables-exceed-memory-limit.md).

**Why it is open.** A larger share of the memory evicted the index. [The partial fix](pinned-searches-of-several-tables-fail.md) has that attempt.

**Test.** `earlier_snapshots_of_several_tables_load_concurrently_within_the_search_timeout` in `vlake-catalog` is an expected failure.
