# Open: under dot, one row with a norm of 1e13 makes searches take seconds

**Found by** an independent tester of the recall fixes (a model).

**Symptom.** One such row is appended to 400,000 unit rows of 256 dimensions, on a store with S3's latency. The searches of eight clients then take a median of 6 s, where 081f52b takes 17 ms. None fails, and recall holds.

**Cause.** It is the cost of [the fix for clamped coordinates](bug-clamped-coordinates-lose-recall.md). A search that has a result beyond the range of the coordinates scans all data files, and under `dot` such a
row is a result of about half of all queries.

**State.** No fix has been tried. Undoing the exact scan would bring back a recall of 0.05 on tables with many such rows. Rescoring only the clamped rows would suffice if the index listed them all. Deleting the row ends the scans.

**Test.** `one_row_beyond_the_range_of_the_coordinates_causes_no_exact_scan` in `vlake-node` is an expected failure: 49% of its searches read the store.
