# Two search paths

**Status: designed, not built.** The planner is prepared for it.

## Problem

One formula planned every search, and each recall fix added a term that all searches paid for. A cross-modal query opened every
cluster, and so did 5 to 7% of the queries that resemble stored rows. The live job on 30M x 64 fell from 9,500 searches a second (081f52b) to 266.
A revert is no answer: 081f52b has a recall of 0.5 to 0.7 on rare concepts, and its cross-modal recall falls as a table grows.

## What a prototype measured

These are a throwaway prototype's figures: single runs, in process, under `cosine`. Times are CPU milliseconds of the index alone, and vary by about 20%.

| Table | Queries | c75ed3f (ms) | 081f52b (ms) | Best effort for recall 0.96 (ms) |
| --- | --- | --- | --- | --- |
| 1M x 64 | Stored-like | 0.24 | 0.10 | 0.10 |
| 40M x 64 | Stored-like | 3.0 | 0.19 | 0.15 |
| 1M x 64 | Cross-modal | 1.4 | 0.29 | 0.28 |
| 40M x 64 | Cross-modal | 50 | 1.3 | 1.1 |
| 1M x 768 | Cross-modal | 4.2 | 0.82 | 0.58 |
| 12M x 768 | Cross-modal | 47 | 2.2 | 1.9 |

The cross-modal time of c75ed3f grows as rows^0.97, which is 13 s at 4 billion rows. With the best effort it grows as rows^0.37 to rows^0.47.

| Check, added to none (8M x 64) | Stored-like factor | Cross-modal factor | What needs it |
| --- | --- | --- | --- |
| Open all clusters for an out-of-distribution query, and late clusters | 1.6 | 3.2 | Four tests with 25,000 clusters (0.44 to 0.60 without) |
| Cells that a row along the residual can reach | 1.2 | 2.8 | Eight rare-concept cases (0.77 to 0.98 without) |
| A further round from 1.4 times the work, not 2.4 | 1.3 | 1.3 | One case (0.982 without) |
| Open all clusters for the query's angle | 1.5 | 2.7 | No test |
| Extreme rows, cell means, nearest cluster, cell ranks, dense clusters | 1.4 | 1.4 | Long and short rows, near-duplicates, a row's own vector |
| All | 3.6 | 12 | |

With classes, a fifth of the queries cross-modal and 99.9% admitted, a search took 0.47 ms instead of 11.2 on 40M x 64, and 0.89 instead of 13.7 on 12M x 768.

What failed in the prototype:

- **No membership test keeps every rare-concept fix.** At 768 dimensions the Mahalanobis test rejects all random concepts. But concepts that are drawn from the rows'
  covariance got 0.55 to 0.78, and 20 rows planted along an ordinary query 0.65 to 0.92. The conservative checks get 0.90 to 0.93 on the latter too.
- **One combined score with a covariance of rank 256** admitted 61% of a random-concept set on real captions. A separate full-rank test admitted none.
- **A class fitted to the rejected 1% of ordinary queries** passed its calibration, and lowered a rare-concept set from 0.95 to 0.66.
- **A shared pass for conservative searches** gains only a factor of 2, because the scan kernel is compute-bound.
- **Auditing 1% of the searches** would take 50 of 256 cores at 4 billion rows.

## Step 1: the planner without a change of results

`route/` and `execute/` take all targets from `plan/`. There, `rank_rule` and `common_checks` are what a calibrated search needs, and `conservative` has the
checks that can read the whole index. A trace of all 124,460 searches of the index tests (probes of each round, work counts, rows and distances) was
identical before and after.

## Design

A search takes the *calibrated* path, the rank rule with the common checks, only if the table has measured the recall of queries like it. All others take the *conservative* path.

| Part | Decision |
| --- | --- |
| Class | The mean and the full-rank whitening matrix of some live query vectors, for one kind of search: a range of `k`, with or without a filter. It lives in the table's vector space, so a new model does not change it |
| Membership | The nearest class's Mahalanobis distance before the search, and a score of the finished search's features after it. Both are compared with the limits of each stratum. A search only moves outward: to a stratum with more effort, or to the conservative path |
| Strata | The first holds 80% of a class. Each further one holds 95% of the distinct queries that the earlier ones reject, which gives 99%, 99.95% and so on. That needs a few hundred queries for each, and no sample of a million. A limit may grow only by a bounded factor, so that a burst of unusual queries cannot stretch it |
| Effort | Each stratum has a measured curve from effort to recall, over at least 200 distinct live queries. `recall_target` selects a point on it |
| Popular outliers | A repeated query beyond the last stratum is measured by itself, and then admits its near-identical copies |
| Ground truth | A conservative search with a wider bound and more effort, rescored from the data files, as the monitor does on a large table |
| When | Only while conservative searches take a large share of the CPU, or one of them is slow. Their cost is estimated from their work counts, so that a simulation can test it |
| Catalog | A generation's `Calibration` refers to one object with the classes and their sample queries, and has a summary for the status. `SetQueryClasses` replaces it by compare-and-swap. An answer stays a function of its snapshot |
| Sharded tables | Each coordinator sends samples of its searches to the table's calibrating node, whose searches fan out as a client's do. Owners need no classes, because a round states all that they must do |
| Audits | The same number of live queries from each stratum, within the monitor's budget. A stratum that fails is disabled, and is then learned again like a new one. So is one whose share of the distinct queries jumps |
| Generations | The calibration of a pending generation measures each curve again on the stored samples |
| Purge | Its generation starts without classes, and every node drops its samples |
| Filters | The share and the skew of the matches are features. A filter that excludes single values stays conservative |
| `dot` | Classes work on normalized queries. While the list of outlying clusters is full, searches stay conservative, until runs list their longest rows |
| API | `search_path` and `recall_target` in a search; `search_path`, `query_class` and `elapsed_ms` in `stats`; `POST /calibrate` passes sample queries to the same learner |
