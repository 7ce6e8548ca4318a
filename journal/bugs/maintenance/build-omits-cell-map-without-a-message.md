# A build omitted the cell map without a message

**Found by** an independent review (a model) of the run on 4 billion rows ([scale-run.md](../../scale-run.md)).

**Symptom.** The index nodes' memory was too small for a cell map, so searches scanned more rows. Nothing told the operator.

**Cause.** `choose_cell_row_count` returns `None` both for a table that is too small to gain from a map and for a map that does not fit. The build treated both as normal.

**Fix.** The build logs a warning in the second case, with the table, the size limit and the remedy. A coarser map had no warning either, nor had three other places where memory lowers the quality. All have one now, and that table
gets a map of 16 cells a cluster. [The design's entry](../../shuffle-sizing.md#the-cell-map) says why the map is not partitioned.

**Test.** `build_warns_if_the_cell_map_does_not_fit_its_memory` and `build_warns_once_of_each_part_that_its_memory_makes_worse` in `vlake-indexer`.

**Cost.** Such a table now has the pass that trains the map, which about doubles the CPU time of its build.
