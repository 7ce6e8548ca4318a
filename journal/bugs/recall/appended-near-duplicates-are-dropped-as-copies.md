# Appended near-duplicates were dropped as copies

**Found by** an independent tester of searches (a model). A review of the documents (a model) added the silent limit of 20,000 rows.

**Symptom.** Groups of 15,000 appended rows that differed only by `float32` rounding had a recall of 0.46 to 0.88, and most searches for a stored vector omitted its row.

**Cause.** Such rows differ only in 8 hash bits of their fine codes. A search took rows with equal scores for copies and kept `k` of each, so at most 2,560 rows reached the rescoring. It also
dropped all candidates beyond 20,000 without a sign.

**Fix.** Equal codes are now a hypothesis that the rescoring tests. A search keeps the first `k` rows of each such group and the last. If their exact distances do not tie, it starts again,
scans the opened clusters whole, and keeps all equal codes. If more than 20,000 rows remain, the covered files are scanned exactly.

**A second cause.** The new test had 0.25 for 70,000 rows that differed by a few steps of their codes, once they were in segments. Their 550 cells have almost equal codes, so the check of the cells took them for copies and a
search scanned a third of them. Now a result in a far narrower cell than its cluster makes the search scan that cluster whole, unless the result ties with many others.

Rescoring every row of every group was not built, because a table with a million copies of one vector would then read them all for each search. What remains is a group of copies that shares
its code with one other vector, and has no third one nearby. That takes a collision of the hash, 1 in 256.

**Cost.** On 400,000 x 64 and a busy machine, a search in a group of 15,000 took about 40 ms, and one in a group of 45,000 at 96 dimensions about 180 ms. A rebuild keeps the vectors of such groups in the index, which ends that. Other searches pay nothing.

**Tests.** `appended_rows_that_differ_by_rounding_or_by_a_few_steps_of_their_codes` in `vlake-node`.
