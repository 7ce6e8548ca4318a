# Deleted neighbors bypassed the classification of a search (fixed)

**Found by** an independent tester (a model).

**Symptom.** A table had 600,000 x 48 rows in 20,000 tight topics, and was calibrated with stored-like queries. Queries between the topics took the conservative path, and had a recall of 0.999.
After their ten nearest rows were deleted, 98% of them took the calibrated path, and their recall was 0.917.

**Cause.** The class admits the vectors of these queries, so only the features of their searches show that they are unusual. A search with `k` or more deleted neighbors skipped that classification,
to keep popular queries with deleted results off the conservative path. It kept the effort of the first stratum, times three at most.

**Fix.** Such a search is classified too, but the result decides only its effort. It gets the effort of the stratum that admits its features, or an effort of at least 1 if there is none.

| Option | Recall of the test's queries on 600,000 rows | Scanned rows in 16 loops that delete their results |
| --- | --- | --- |
| No classification | 0.927 | 35,900 a search, at a recall of 0.982 |
| The features decide the effort | 0.992 | 41,500 a search, at a recall of 0.988 |
| The features decide the path | Not measured. Popular queries with deleted results would be conservative again | |

The cost on a large live table is not measured. These searches stay in their first stratum, so the check for bursts does not count them as unusual.

**Test.** `queries_between_topics_keep_their_recall_among_deleted_rows` has 400,000 rows, and a recall of 0.914 without the fix. A first form with topics of equal spread had 0.971, and did not show the bug.
