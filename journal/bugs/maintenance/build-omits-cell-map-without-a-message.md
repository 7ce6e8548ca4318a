# A build omitted the cell map without a message

**Found by** an independent review (a model) of the run on 4 billion rows ([scale-run.md](../../scale-run.md)).

**Symptom.** The index nodes' memory was too small for a cell map, so searches scanned more rows. Nothing told the operator.

**Cause.** `choose_cell_row_count` returns `None` both for a table that is too small to gain from a map and for a map that does not fit. The build treated both as normal.

**Fix.** The build logs a warning in the second case, with the table, the size limit and the remedy. The map is still omitted: it would have to be partitioned to fit every node.

**Test.** `build_warns_if_the_cell_map_does_not_fit_its_memory` in `vlake-indexer`.

**Cost.** None.
