# Two search paths

**Status: built, with the gaps under [What remains](#what-remains).** [Search paths](../docs/search-paths.md) describes the result.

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
| Filters | The share and the skew of the matches are features. A filter that excludes single values, or has over 2,048 bytes, stays conservative |
| `dot` | Classes work on normalized queries. While the list of outlying clusters is full, searches stay conservative, until runs list their longest rows |
| API | `search_path` and `recall_target` in a search; `search_path`, `query_class` and `elapsed_ms` in `stats`; `POST /calibrate` passes sample queries to the same learner |

## Step 2: measurements

The live job on 30M x 64 with 8 cores, in alternating runs on an idle machine. They had warm-ups of 60 s (081f52b: 10 s), and predate the fixes of the next section.

| Seed | Distinct queries a class | 081f52b, peak/s | Two paths, peak/s | Recall | Cross-modal recall | Searches a CPU second, 081f52b | Two paths |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4101 | 20,000 | 9,500 | 7,750 | 0.966 | 0.974 | 1,299 | 1,023 |
| 4102 | 20,000 | 10,000 | 7,750 | 0.975 | 0.971 | 1,193 | 944 |
| 4103 | 1,000,000 (081f52b: 20,000) | 9,500 | 8,250 | 0.974 | 0.965 | 1,232 | 1,062 |

That is 0.82 of 081f52b, where c75ed3f had 266 a second in an earlier measurement. In the second run, the 15 s at the peak had 4% refused, around a publication.
At 1,000 searches a second, the stored-like class had its first stratum after 5 to 7 s, the cross-modal one after 15 to 17 s, and both had two after 30 to 31 s. Of the first
60,000 searches, 2,964 to 3,557 got no answer.

After those fixes (cb806241, seed 5207), the peaks were 6,750, 6,750 and 7,500, against 12,000, 9,500 and 9,500 for 081f52b: 0.71 at the median. Seed and warm-up differ too, so that is
not the cost of the fixes by themselves. One run had a search of 2.8 s.

From 60,000 to 600,000 rows, the scanned rows grow by 1.34 (stored-like) and 2.5 (cross-modal). On the conservative path they grow by 2.35 and 8.3. A test asserts 1.6 and 3.2.

## What failed, and wrong guesses

- **The Mahalanobis test is weak at 192 generated dimensions.** It admitted 81% of the stored-like queries with a random concept of weight 0.75. Their recall was 0.971 on 100,000 rows, and may be lower on more.
- **The first burst test raised a false alarm.** Reports from before a stratum was enabled gave it a usual share of 0. Reports now name their oldest snapshot.
- **Audits within 1% of one core did not notice a recall of 0.85 in 100 s.** A suspicious stratum now gets all audits, at eight times the budget.
- **Learning at background priority took 31 s for one stratum on a busy machine.** It now competes with searches from half of the first threshold on.
- **I took the audits for enough between rebuilds.** An independent tester (a model) appended 15% rows of a new topic, and got 0.936, which the audits' last threshold of 0.94 hardly catches.
  And repeated queries were never audited again, and stayed at 0.834. Curves now expire with the index's growth, there is a window of 1,024 audits, and repeated queries are audited when no others arrive.
- Paging with `id NOT IN` got 0.944 in a class that other filters had taught. Such filters are now conservative. Deleted neighbors have the same effect, so they double the effort. The cost of that on the live job, which deletes results, is not measured.
- The same tester found that a search by id on a snapshot before a purge stored the erased vector as a sample, and that `verify` did not read the samples.
- **`stats` now has fields that are not numbers.** The reproductions of [the emptied table's low recall](bug-low-recall-after-rebuild-of-emptied-table.md) and of the missing rebuild
  after all files were replaced average all of them, and so stop with a type error. Copies that skip those fields pass.

## What remains

1. The missing 29% of the speed. It is not profiled. Candidates: the 0.1 to 0.2% conservative searches of 40 ms, the common checks (1.4x in the prototype), measuring all samples for each
   generation (35 s on a saturated node, which delays the publication), and the monitor, whose reference searches have 16 times the effort and measure only the conservative path.
2. Not measured: 3M x 768, real embeddings, peaks held for 60 s, the cost of filters and of a large `k`, a sharded table's speed, and the others' p99 beside costly searches.
3. The recall tests and scripts do not run in a second mode with all strata enabled. Only rare concepts at 192 dimensions have such a test.
4. A burst that resembles a first stratum is found only by audits, in minutes, and not within 500 searches. The burst test has a unit test alone.
5. Under `dot`, runs do not list their longest rows, so a table with a full list of outlying clusters stays linear. In the prototype, a list of 2,048 rows raised 0.854 to 0.997.
6. Ground truth costs 224 conservative searches for each stratum, again after each 2% of growth. At billions of rows it needs one shared pass. A table that grows by 5% faster than it is measured stays conservative.
7. A purge drops the classes. They could serve until new ones are learned. Classes are never retired, and an outer stratum's curve only falls from one measurement to the next.
8. The CPU share counts searches on their coordinator, so it is too weak for a sharded table. Learning starts for a whole table, not for each stratum by its cost.
9. Classes and their fit [reserve no memory](bug-query-classes-exceed-memory-limit.md).
10. The conservative path still has all its constants, including the three checks that no test needs. A search near 200,000 copies of a vector is still slow.
