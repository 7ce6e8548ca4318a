# An independent search for recall failures

The recall tests were written together with the fixes. `benchmarks/find_recall_failures.py` was written apart from both, and knows only the
command line. A seed chooses one of 11 distributions or a real data set, up to two of 9 modifiers, a metric, and a change to the indexed
table. It then measures six or seven classes of 200 queries against float64 brute force. A class is a miss if it lies more than one
standard error below 0.95. Builds are not seeded, so a result varies from run to run.

The real sets come from `make_real_embeddings.py`: 376,724 dictionary texts (`text --text-model sentence-transformers/all-MiniLM-L6-v2`) and
80,000 crops and resized copies of clip art (`copies`, DINOv2). Both have 384 dimensions.

## The search

These runs are from just after the first fixes for groups, near-duplicates and rare dimensions.

| Rows | Arguments | Tables | With a miss | Built again at a higher precision |
| --- | --- | --- | --- | --- |
| Generated | `--seeds 0 60 --values 10000000` | 60 | 1 | 2 |
| Generated | `--seeds 100 129 --values 40000000` | 29 | 1 | 1 |
| Image copies | `--seeds 0 24 --values 31000000` | 24 | 0 | 1 |
| Text | `--seeds 0 7 --values 100000000` | 7 | 1 | 0 |

On the unmodified image copies under `dot`, release 0.1.0 had 0.930 to 0.969 for stored rows and 0.949 to 0.958 for held-out ones, in three
builds. With the fixes, both classes had 0.991 or more. So real groups of near-duplicates did break the promise.

## The failures

| Arguments | Table and queries | Found | Cause | Checked again |
| --- | --- | --- | --- | --- |
| `--seeds 101 102 --values 40000000` | One-hot fields from two offset sources, cosine. A region is deleted, and its rows are the queries | 0.77 to 0.81 | Thousands of rows lay within the error of the 8-bit codes | 0.998 |
| `--seeds 33 34 --values 10000000` | Probabilities from two offset sources, `dot`. A region is appended, and the queries are ordinary | 0.90 to 0.99 | While the rows were in overlays, 5 to 10% of the queries found none of their neighbors | 0.963 to 0.979. Queries from the appended region had 0.914 to 0.962 until [a later fix](self-checks.md) |
| `--seeds 4 5 --data TEXT --values 100000000` | 97% of the rows are zero after dimension 96, `dot`. The queries are isotropic noise | 0.83 | Too few cells were scanned for rows outside the scan space | 0.991 |

After these fixes, 119 new tables had one miss: seeds 200 to 249 and 300 to 348 with `--values 20000000`, and 30 to 49 on image copies.
Seed 236, which was [fixed later](self-checks.md), has uniform rows at two scales, mostly zero-padded, under `l2`. Averages of two rows had 0.922 in one
build, and 0.973 and 0.993 in two more.

In all these cases, the status reported 0.97 or more for stored rows, and was right: the failing queries were of a class that no client had sent
yet. Calibration cannot cover such a class, so the search itself must.

Wrong guesses: I took the first failure for routing, but scanning every cluster gave the same recall. The second one looked like a result
that depends on the cache, because only the first class of a run was low. A fold had simply ended between the first class and the second.
Half of the seeds now append too few rows to start a fold.

The search says little about large tables: the largest had 625,000 rows, and a search scans a large share of the smallest ones.

## The live load on real rows

`vlake demo --data DIRECTORY --rate 1000` kept every promise on both sets, with a recall of 0.978 on text and 0.998 on image copies.
`vlake-bench live --data DIRECTORY --rate 1000 --seconds 45`, with 2 query cores and 2 index cores, had 0.977 and 0.997. The machine's load
average was near 100, and the text run had 342 of 45,129 searches refused. These runs preceded the last change to
[the choice of the effort](ground-truth.md#choosing-the-effort).

## The property test in CI

The recall tests include a property test. It composes a distribution from a seed: metric, dimension, group size and spread, skew,
spectrum, rare dimensions, rounding, one large component, norms, offset and scale. It then checks eight classes of queries against
float64 brute force: like the rows, foreign, on rare dimensions, among new rows in deltas, with the nearest rows deleted, in a
loop that deletes its results, and two of these after a rebuild. CI runs six seeds, and nine fixed distributions with two seeds each.

With `VLAKE_RECALL_LEARNED=1`, each table of the recall tests first learns ordinary traffic for the [calibrated path](../docs/search-paths.md). Each set of queries must then keep the
promise on the default path too, within two standard errors, at once or after a burst of 500 such searches.
