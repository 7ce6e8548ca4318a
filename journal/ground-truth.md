# Recall against exact ground truth

All times are from a 32-core AMD Zen 5 machine with a load average of 45 to 100 from other jobs, so only ratios within a run count.

## Problem

Calibration and the monitor compared a search with the same search at 16 times the effort. Both searches had the same codes and
almost the same bound, so they missed the same rows. The monitor showed 0.985 to 1.0 on tables whose recall against float64 brute
force was 0.26 to 0.89. If no effort passed, calibration returned 8 and said nothing.

`vlake recall` did use brute force, but its tolerance for ties was 1e-6 of the squared norms. With one component of 1e6, every row of
a group tied, and it printed 1.000 at 0.26. The tests and benchmarks had the same rule. Under the new rule (float32 rounding of the
distance) one existing test fell from passing to 0.895, which was a real miss among almost identical rows.

The cosine rule has an absolute floor of 2^-48. Without it, scaled copies of one vector are ordered by the rounding of their inputs, no
index could match that, and calibration would raise the precision for nothing. `1 - cos` in float64 has an error of about 1e-16, which
is more than float32 resolves below a distance of 1e-9. So small cosine distances are now half the squared distance of the unit vectors.
No other error was found in `exact`: its bounds already held at offsets of 1e5 and magnitudes from 1e-41 to 1e38.

## The scan

The pass must be cheap beside a rebuild, which takes about 4 µs a row at 64 dimensions and 40 µs at 768 on an idle core.

| Option | Outcome |
| --- | --- |
| Reuse `ExactSearch`, one query at a time | Not built. Its 16-by-8-bit products were estimated at 12 µs a row for 1,000 queries at 768 dimensions, and 2 µs at 64 |
| Reuse the codes that the assignment computes anyway | Not built. It saves the quantization, but the truth would then depend on the model's transform, which is what it must check |
| An 8-bit matrix product with a Cauchy-Schwarz bound, then float64 for the pairs that pass | Chosen. Hard data makes it slower and never wrong |

`measure_neighbor_scan` gives these ns a row for 1,024 queries, in two alternating runs. Each figure is the second half of the rows,
when the queries' radii have converged. The first half costs 15 to 65% more.

| Variant | 64 dimensions | 768 dimensions |
| --- | --- | --- |
| Products into a matrix, then a pass that tests the bound | 719, 679 | 4,120, 4,739 |
| The test in the loop over the products | 569, 569 | 4,823, 3,878 |

A first fused version gained nothing: a closure that escaped into `Vec::extend` made the compiler spill its captures for each row.

Wrong guess: I expected 0.25 µs and 1.7 µs from the peak rate of the VNNI instruction. The shared cores gave half of that rate, and the
bound costs about half as much as the product at 64 dimensions. So the scan is a tenth to a sixth of a rebuild's CPU time, not a
twentieth. The cost a row does not depend on the table's size, while the assignment's grows, so the share falls at billions of rows.
Fewer queries would cut it in proportion, and raise the standard error of the smallest class above 0.006.

The tasks of a node share each query's radius. With a radius of its own, a task of 5,400 rows would compute about 150 exact distances for
each query, and its marker would hold 24 rows for each. A repeated task must find its rows again, so a row that is already in the shared
list still counts as found.

## Keeping it current

| Option | Outcome |
| --- | --- |
| Scan new rows in each delta build | Not built. Each delta would carry neighbors through merges and folds |
| Keep it in a query node's memory | Not built. A restart would scan everything since the rebuild |
| One query node scans the new files every 5 minutes, and commits a new object | Chosen |

A result from a file that the truth has not scanned gets its exact distance from the data file, and may displace a listed row. The same
rule serves ties beyond the list, the reference search, and the monitor's queries when they judge the next generation. A scan stops
before a pending write: otherwise its rows would count as certain misses once they are visible.

## The monitor's budget

Exact distances need data files, so the monitor now reads the store. Elapsed time was its cost for such searches, but on a busy node that
is mostly a wait for a core. A read of up to 1 MiB now counts as 5 ms. The same price chooses between brute force for a batch and a
reference search for each query, so there is no separate size limit.

## Agreement

The tests publish an index that claims 6,000 rows and holds 4,000, which no comparison of the index with itself can notice. Calibration
reports recall within 0.045 (three standard errors) of brute force on other queries, and starts a rebuild. On the same 200 queries, the
monitor is within 0.005 of brute force: with its own brute force on that index, and with the reference search at an effort of 0.01.

## Choosing the effort

With real text (340,000 x 384, 2 query cores, 1,000 searches a second), the first version took 4.2 and 6.8 s to calibrate, against 3 s
for the rest of the rebuild. It doubled the effort and then bisected, which is four trials. It also demanded 0.963 plus a standard
error, which took the effort to 2.0 where every class but the farthest quarter passed at 1.7, and that one had 0.966. Now the step follows
from the measured miss rate, which is two trials when the effort hardly changes, and the target is a flat 0.965.

Against release 0.1.0 on that table, in three alternating runs of 30 s with rebuilds back to back (`vlake-bench live --data TEXT --rows 340000
--commit-rows 200 --rate 1000`). The figures include all other changes since that release.

| | Release 0.1.0 | With exact ground truth |
| --- | --- | --- |
| Searches a CPU second of the query node | 778, 814, 732 | 702, 734, 677 |
| Recall | 0.971, 0.973, 0.976 | 0.972, 0.966, 0.966 |
| Rebuilds published | 9, 10, 7 | 3, 5, 4 |
| Load and calibration once live queries are sampled, s | 1 to 3 | 2 to 12 |

So a small table on a busy node now waits longer for each generation. A trial has up to 1,280 queries where it had 512, and runs on
idle cores only. That count does not grow with the table.

Skipping the queries that had a recall of 1 at a lower effort would save three quarters of the later trials. It was not built, because
it biases the reported recall upward.

## Timeouts

The indexer waited at most 17 minutes for a load, and then published the generation cold and uncalibrated. Without that timeout the
simulator found a livelock at once: a node loaded one delta again and again, and each read counted as progress. The timeout had hidden it.

## The rules of the calibration and the monitor

While the table changes, one query node scans the new files for the same queries every 5 minutes, and replaces the
object. Deleted rows are dropped from the lists. A query with fewer than ten rows left gets the monitor's reference search.

Before a generation is published, a query node finds the smallest effort, from 1 to 16, at which each class has a recall of
0.965. Stored rows often pass with less than 1, but other queries do not. With fewer than 64 live queries it never lowers the previous generation's effort.
It measures again after each update of the ground truth, and then only raises the effort.

| Outcome | Effect |
| --- | --- |
| No effort reaches the target, below the highest precision | The build is repeated at the next precision, and the current generation keeps serving. If the published generation is the one that misses, a rebuild begins |
| No effort reaches the target at the highest precision | The generation is published with `meets_target` false, and with the effort from which recall stops rising. `vlake_indexer_recall_misses_total` counts both kinds of miss |
| No query node answers | The generation is published with the current effort and a null `recall`. A query node checks for that every 10 s, and after a failure every 5 minutes |

Searches use an effort of 256 while `meets_target` is false, and of at least 2 while the class `stored` is not measured.

Automatic rebuilds keep the precision. `vlake rebuild` starts from the default again.

A calibration has no timeout: load makes it slower, and does not change its result. If its searches read the store, it adds no
stored or live query after 1,024 reads, but uses at least 16 stored rows. On a table with classes, it stops after 96 stored and 96 live queries once each kind has taken an estimated 0.5 s of CPU time.

Each node samples live searches, including those by id and any vector of a batch. It finds their true neighbors and repeats them, unless they take the calibrated path, which has its own audits.
It uses brute force when a pass over the table
reads at most 20 MiB for each query of a batch of up to 64. On a larger table a *reference search* stands in for brute force:

- It has 16 times the effort.
- Its scan bound is seven times as wide, so the scan codes prune almost nothing.
- It orders its best 20 rows by their exact distances from the data files. It doubles that number, up to 640, while the exact order
  shows that the index's codes cannot order these rows.

On an index of more than about a million rows, the first two would make one search take seconds. It has the effort and the bound of a
[wide reference](../docs/search-paths.md#how-a-table-learns) there. The reference can miss rows in clusters that it does not open. The ground truth has no such limit.

If a class is below 0.96 over a window of 256 samples (0.956 for `live_distant`), or below about 0.935 after 64 of them,
the node calibrates again with these queries and commits the higher effort.

The monitor uses at most 1% of the node's cores, and 8% until a table has a full window or classes. The CPU time of peers counts too, and a
store read of up to 1 MiB counts as 5 ms. So it makes at most 2 reads a second for each core, and none for a table without searches.
The periodic calibrations have a budget of the same size.
