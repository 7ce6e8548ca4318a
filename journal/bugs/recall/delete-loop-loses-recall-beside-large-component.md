# A loop that deletes its results had a recall of 0.93 on one table

**Found by** the recall property test, in a fresh range of seeds at ten times its usual size.

**Symptom.** Seed 70033 has 218,000 rows of 384 dimensions under `l2`, with norms over two orders of magnitude and one discrete component that is 10,000 times larger than the others. One query whose results
are deleted 300 times had a mean recall of 0.933. The table's seven other classes had over 0.99.

**Causes.** The missed rows were scanned and refined, and none was missed more than twice. They were left out of the rescoring, in two ways.

1. Some clusters near the query keep their vectors, and others have fine codes. A row with a vector has no error, so it was dropped as soon as it scored below the k-th row. But that row's
   score was an estimate, and often too high. Rows with fine codes had a margin for the errors of others, and exact rows had none.
2. The `f32` transform rounds each coordinate of a point relative to the point's norm, while the assumed error of a score followed only the residual's. In a narrow cluster far from the table's center,
   the true errors of 2,553 rows had a deviation of 1.90 times the assumed one, and reached 7.3 times.

**Fix.** Every row is kept within the error of the least precise code that the model stores. And a row's error is at least that of three units of rounding in its centroid's largest coordinate. The errors of the
same rows now have a deviation of 0.97 times the assumed one. The factor of three comes from this table. The floor applies only to rows with fine codes whose residual is below about 1% of the centroid.

| | Recall of the loop |
| --- | --- |
| Before | 0.933 |
| With the first fix | 0.996 |
| With both | 1.000 |

**What remains.** The margin of a row follows its own residual. It can be too small beside rows of a far wider cluster.

**Cost.** Clusters that keep vectors now return as many candidates as those with fine codes, and narrow clusters rescore more rows. The time was not measured. The loop scans as many rows as before, and
94% of its searches read the store, against 97%.

**Tests.** `exact_rows_beside_rows_with_codes` and `rounding_errors_that_exceed_those_of_fine_codes` in `vlake-node` require 0.998. The second is the same seed at the usual size, which had 0.994.
