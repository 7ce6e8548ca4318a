# The stop rule

## Problem

Recall@10 must be at least 0.95 for every class of queries, with no setting to tune. Calibration sees
only stored rows, and a fixed number of probes that suits them gives cross-modal queries far too few.

## Which statistic

Rules were first compared in NumPy, with exact scores, 4,000-row clusters and 128-row cells. Each was
calibrated to recall 0.96 on each set. A cell shows the rows scanned relative to a fixed budget, and
the parameter that the set needed. A rule is safe only if the parameter is similar in all columns.

| Rule | text 768 | synthetic 768 | synthetic 64 | text-to-image | cross-modal 768 | cross-modal 64 |
| --- | --- | --- | --- | --- | --- | --- |
| Gap to the best centroid | 1.09, 0.17 | 1.16, 0.16 | 1.16, 0.15 | 0.96, 0.10 | 0.91, 0.11 | 1.05, 0.16 |
| Gap to `0.6 kth + 0.4 best centroid` | 1.14, 0.12 | 1.17, 0.13 | 0.97, 0.14 | 0.84, 0.02 | 0.83, -0.02 | 0.90, 0.14 |
| Share of the best 100 in the later half | 2.12, 4.5% | 1.53, 7.1% | 1.51, 7.5% | 1.81, 4.1% | 1.59, 4.2% | 1.86, 4.7% |
| Exponential fit of the hit rate (best 30) | 1.97, 3.0 | 1.39, 2.5 | 2.22, 2.6 | 1.77, 3.3 | 1.11, 4.1 | 2.23, 3.2 |
| Multiple of the best 30's mean rank | 1.35, 9.4 | 1.30, 8.3 | 1.06, 7.1 | 1.42, 4.7 | 1.32, 10.0 | 1.44, 9.2 |
| The same, with the rank to the power 0.75 | 0.90, 18 | 0.79, 16 | 0.80, 12 | 1.06, 7 | 0.97, 32 | 1.00, 23 |

Score gaps are not safe: their scale depends on the query's class. Ranks have no scale. The last rule
is the cheapest, and needs twice the multiplier for cross-modal queries, so it has to recognize them.

**Wrong guess:** that the principled rule, fitting a hit rate and integrating what is left, would win.
It spends too much on the hardest queries. An exponent below 1 gives up on them, which is what
minimizes work at a given *mean* recall.

## Which order

Rows scanned for recall 0.96 with a fixed budget:

| Priority of a cell | text 768 | synthetic 64 | text-to-image | cross-modal 768 |
| --- | --- | --- | --- | --- |
| Distance to its centroid | 23,983 | 9,020 | 5,726 | 287,086 |
| Mean score of its rows | 26,622 | 20,400 | 14,440 | 98,386 |
| `(mean - kth) / radius`, with the true k-th score | 20,926 | 8,897 | 3,215 | 70,778 |
| `mean + bonus * radius`, with the bonus measured in the first 16 cells | 21,447 | 8,804 | 3,489 | 72,507 |

The last is nearly as good as the oracle, and a quarter of the centroid order's cost on cross-modal
queries. The same rule and order serve branches, clusters and cells.

## Recognizing novel queries

Tenth to ninetieth percentile over the queries:

| Signal | stored-like 64 | cross-modal 64 | stored-like 768 | cross-modal 768 |
| --- | --- | --- | --- | --- |
| Squared distance to the nearest cluster, in squared radii | 0.69 to 1.27 | 1.25 to 1.77 | 0.84 to 1.14 | 1.36 to 1.49 |
| Squared distance to the best 30 rows, in squared radii of their cells | 0.87 to 1.40 | 1.83 to 2.61 | 0.94 to 1.47 | 2.38 to 3.13 |

The first signal was built first, because it is known before any scan. It barely changed the effort.
The second separates the classes.

## Failures

**Recall fell with the table's size.** With the first constants, cross-modal recall was 0.97 on 5M rows,
0.952 on 32M and 0.94 to 0.96 on 100M. Doubling one level's target at a time, on 5M rows in 25,000
small clusters, gained 0.3 points for branches, 1.4 for clusters and 0.5 for cells. A novel query's
neighbors are spread over clusters much more than over the cells of one cluster. Twice the clusters
took the 32M table from 0.952 to 0.968 for 5% more rows.

**Recall was 0.865 around deleted regions**, however much was scanned. With the nearest 500 rows
deleted, the live ones form a shell in which ten ranks are closer together than the error of an 8-bit
code. The search now estimates that loss from the density of its best rows. Above 4% it asks for more
rows, and the coordinator rescores them from the data files. A limit of 2.5% also rescored a quarter of
ordinary cross-modal queries; at 4% it is none of the synthetic ones and about 3% of the real
text-to-image ones.

**Recall levels off at 0.98 to 0.99** with 16 times the effort, because of the bound and the 8-bit
codes. That is why calibration aims at 0.97 against the index's own reference search.

**The live job fell to 0.942 and 0.948** on 2M rows, and the monitor did not notice. Its deletes remove
the neighbors of the most popular queries, and the reference search shared two losses with the search
that it judged: the bound, and up to 4% from the codes. The bound now widens with the effort. With the smaller cells, that
gave 0.971, 0.956 and 0.963 on three seeds. Stored-like queries are now also rescored above a loss of
2.2%. That is affordable because rescored vectors are cached: before, these searches passed 1% of the
traffic after 45 s, and took the p99 to 200 ms with S3 latency. The same seeds then gave 0.972, 0.973
and 0.958, so the monitor's limit also rose from 0.955 to 0.96 for its larger class.

**0.912 on 10M x 768 at 90% CPU** came from deleted neighborhoods, and from a monitor that did not run:
see [flat queries](flat-queries.md).

**Wrong guess:** that calibration overshoots because a stored row finds itself. Stored and held-out
queries have the same recall within 0.001 once the row itself is left out. The overshoot is sampling
noise, and always taking the passing side.

## Rounds

The constants were [fitted again](small-cells.md) for smaller cells. With the first ones, a search took 3 to 6 rounds. Skipping rounds that add less than 40% instead of 15% saves 0.7 rounds and
costs 6 to 33% more bytes at equal recall; 5% costs 0.7 rounds and saves up to 9%. It is now 12%.

The coordinator gets the scores of the cells and picks them itself. Sending owners a score threshold
would save about one round, but a rank is not a threshold, and owners would score each cell again in
every round.
