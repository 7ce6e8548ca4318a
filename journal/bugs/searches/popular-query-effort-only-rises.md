# A popular query's effort only rises

**Found by** the developers (models), in [a study of the main job](../../main-job-regression.md).

**Symptom.** On 30M x 64, 0.44% of the searches were copies of a popular query with an effort of 8, and scanned over 2 million rows each. In the last release such queries had an effort near 1.

**Cause.** Each measurement on a changed index kept the higher of the old and the new effort. A stratum's effort falls again with new queries, but a popular query is never measured in that way. One copy needs all ten of its neighbors,
so its effort varies much between generations, and the highest one stayed.

**Fix.** The stored sample of a popular query is still its traffic, so the new measurement replaces the effort, as in the last release. The old effort stays only if under 80% of the neighbors are settled, because the others are easier to find.

**Cost.** None that was measured.

**Test.** `effort_of_a_popular_query_falls_only_with_settled_neighbors` in `vlake-query`.
