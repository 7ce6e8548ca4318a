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
