# Dropped tables keep their memory (open)

**Found by** the developer of [the limit on tables](../../open-tables.md) (a model), by reading.

**Symptom.** Each name that was ever created keeps about 24 KiB on every node. The caches shrink for it, but thousands of such names exceed the budgets of a small node.

**Cause.** A dropped table keeps its handle, its poll and its GC task, and its log is never deleted, so every start opens it again.

**Not fixed,** and no fix was built. Counting those names against the limit would refuse all creations for good. Closing the handle needs a guarantee that a name never has two, because they would split its open writes,
and something that still notices a new table of that name when its announcement is lost.

**Test.** `dropped_tables_stay_within_the_memory_for_tables` in `vlake-node`, an expected failure. It checks the catalog's account, and not the resident set.
