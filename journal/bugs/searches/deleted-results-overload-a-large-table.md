# Deleted results of popular queries overload a large table (open)

**Found by** the developers (models), in [the run on 100M x 768](../../scale-run-768.md).

**Symptom.** The main job deletes the results of one search each second. At 5,000 searches a second on `69efce92`, healthy nodes refused searches once about 4,400 rows were deleted. Five minutes later, 7% got 429 or 503, and the p99 was 2.9 s.

**Cause.** The effort of a search grows with its deleted neighbors. The answers that took over a second were nearly all cross-modal and calibrated, and scanned a median of 8 to 11 million rows, against 165,000 for a mean search on the fresh table.
A rebuild did not help, because the deletes during it remain tombstones.

**Direction of the fix.** `5bb06fc3` [limits that effort](../../deleted-neighbors.md), and saved a factor of 3.7 on 40M x 64. The same load has not run with it from a fresh table.

With the main job on 5M x 64, the mean search after 100 deletes scanned 39,000 rows, against 57,000 on `6ef9239c`. What remains is [within a factor of two of what the recall needs](../../deleted-neighbors.md#the-limit) with these cells, so I tried no further change.

**Test.** `searches_that_delete_their_results_scan_at_most_three_times_the_rows` in `vlake-node` is an expected failure. The command of the large run is in [the docs](../../../docs/performance/scale.md#100-million-rows-of-768-dimensions).
