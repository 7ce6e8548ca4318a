# Appended near-duplicates were dropped as copies

**Found by** an independent tester of searches (a model). A review of the documents (a model) added the silent limit of 20,000 rows.

**Symptom.** Groups of 15,000 appended rows that differed only by `float32` rounding had a recall of 0.46 to 0.88, and most searches for a stored vector omitted its row.

**Cause.** Such rows differ only in 8 hash bits of their fine codes. A search took rows with equal scores for copies and kept `k` of each, so at most 2,560 rows reached the rescoring. It also
dropped all candidates beyond 20,000 without a sign.

**Fix.** Equal codes are now a hypothesis that the rescoring tests. A search keeps the first `k` rows of each such group and the last. If their exact distances do not tie, it starts again,
scans the opened clusters whole, and keeps all equal codes. If more than 20,000 rows remain, the covered files are scanned exactly. So are they for a query or a result whose coordinates
the transform has clamped, which had arbitrary results.

Rescoring every row of every group was not built, because a table with a million copies of one vector would then read them all for each search. What remains is a group of copies that shares
its code with one other vector, and has no third one nearby. That takes a collision of the hash, 1 in 256.

**Cost.** On 400,000 x 64 and a busy machine, a search in a group of 15,000 took about 40 ms, and one in a group of 45,000 at 96 dimensions about 180 ms. A rebuild keeps the vectors of such groups in the index, which ends that. Other searches pay nothing.

**Tests.** `appended_rows_that_differ_by_rounding_or_by_a_few_steps_of_their_codes` and `appended_rows_beyond_the_range_of_the_coordinates` in `vlake-node`.
