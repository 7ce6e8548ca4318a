# One plan for a table's maintenance, and rebuilds for drift

**Problem.** Six loops for each table decided for themselves when their work was due, between their reads and their commits. No test could follow a large table through
a year. And a rebuild needed 20% of growth, whatever the new rows were: after 15% of 200,000 x 768 were upserted with another model's vectors, searches for those took 17 to 22
times as long as others, for good.

## The plan

`plan_maintenance(&TableStats, &RunningTasks) -> Vec<Task>` does no I/O and reads no clock. One loop collects the counts after each change, and starts what it returns.
Three inputs need I/O: the model's training error, the cluster sizes and the searches' time. Reading them while collecting would let a slow read delay the deltas, so each is a
task of its own, which the plan asks for only when its decision depends on it.

`year_tests` runs the plan on 4 billion rows with 30,000 files a day, in steps of 5 minutes. Its tasks only change counts.

| A year of | Folds | Rebuilds | Most deltas |
| --- | --- | --- | --- |
| Appends | 17 | On day 133, for growth | 269 |
| Upserts | 272 | Every 67 days | 36 |
| Upserts, with another model until the first rebuild | 272 | On day 6, then every 67 days | 36 |
| Upserts that always drift, and half a core of conservative searches | 254 | 64 | 36 |

## When drift starts a rebuild

| Option | Verdict |
| --- | --- |
| A lower growth threshold for all drift | Any value fits one case. At 2%, a table that nobody searches is rebuilt ten times as often. Not built |
| The searches' cost over a baseline | A table may have no traffic before its drift, and cross-modal searches are costly on any generation. Not built |
| Weigh the added rows by their distance, up to 4 times | Chosen. It needs no traffic. The case above gets one rebuild, after which its searches take 4.0 times as long as the others, and scan fewer rows |
| Rebuild a drifted table once its conservative searches have taken the CPU time of a rebuild | Chosen too, for a few rows that get much traffic. It needs no baseline, and even rebuilds that gain nothing cost no more than those searches. By itself it would have missed the case above, whose searches are few |

Without a fixed cost, a rebuild of 4,000 rows is worth 10 ms of searches, so the estimate has 60 s added. The distance is a mean over all added rows, so many ordinary rows can hide
a few far ones. And rows that lie far from any centroid even after a rebuild look like drift until they are most of the table, which costs a rebuild for each 5% until then.

## Why the new rows' searches stayed slow after the rebuild

The table is the one above. Medians of 200 conservative searches over HTTP, in ms, from one run of each commit on a busy machine. All recalls are 0.993 to 0.998.

| Table | Before: old rows' queries | New rows' | After: old rows' | New rows' |
| --- | --- | --- | --- | --- |
| Drifted, after its own rebuild | 1.25 | 2.75 | 1.15 | 0.91 |
| The same rows, loaded at once | 0.99 | 1.96 | 1.33 | 0.83 |
| Only the 30,000 new rows | | 0.80 | | 0.80 |

So the cost was neither in the data nor in the table's history. A profile showed 33 times the time in refinement, for half the scanned rows. In the test of 40,000 rows, 100 such queries refined 228,608 rows before the change and 12,430 after it; the others refine 10,200.
That test first passed without the change: its sample was sorted by model, so the held-out rows fitted no projection.

**Wrong guess:** that the new rows were outliers, because the scan space fits the majority. Their residuals have a squared norm of only 0.012 outside it, against 0.033 for the old rows. But their *mean* has 0.31 there:
the axes are fitted to residuals, so they ignore it. A query shares that offset with the centroids, yet the bound allows for the query's whole part outside the scan space.

| Option | Verdict |
| --- | --- |
| A bound from the query's distance to each centroid outside the scan space | Exact, but each opened cluster would need its centroid's coordinates, and the rows' offsets would change. Not built |
| Fit the axes to the points in place of the residuals | The variation between clusters would take axes from all tables. Not built |
| One axis for each of the sample's 16 regions whose centroid lies far outside | Chosen. It replaces the last principal axes, and changes neither the format nor a table without such a region |

## The thresholds as built

A delta is built at most every `delta_interval`, and `max_delta_count` grows with the deltas' files. Both are fields of `IndexerOptions`.

- `drift`: the added rows' mean squared distance to their centroids is over 1.3 times the training rows', and growth is 20%. The farther they are, the less growth is needed: 5% from a factor of 2.2 on. Below 4,096 added rows it needs the full 20%.
- `cost`: the added rows are that far, growth is 0.1%, and the generation's conservative searches have taken 60 s and [a time for each row](../docs/performance/build.md#cpu-time).
