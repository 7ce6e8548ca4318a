# `calibrate` ignores the samples that an existing stratum admits (open)

**Found by** an independent tester (a model).

**Symptom.** One call had 3,000 queries of small topics and then 3,000 of large ones, on 700,000 rows. It reported a recall of 0.97 to 0.99, and the tester measured 0.88 for a batch of that mixture.
The next batch had 0.99. With the same samples shuffled, the first had 0.984.

**Cause.** The first samples of a stratum set its effort, and later ones that it admits are not measured.

**Failed attempt.** The node permuted the samples of a request by a hash of their index. That passed the test below, but two requests of 3,000 samples each still missed the recall.
It also changed the samples of every seeded test, and three of them failed: `change_of_the_filters_is_measured_without_a_return_to_the_conservative_path`,
`hard_query_with_many_searches_keeps_the_mean_over_all_searches` (recall 0.893) and `burst_of_one_query_leaves_its_stratum_enabled`.
Those failures were not traced, and the change was undone. A full fix must measure the admitted samples of each request, and let them raise the effort.

**Test.** `calibrate_measures_later_samples_that_a_stratum_admits` in `crates/vlake-node/tests/recall/search_paths.rs` is a strict expected failure. The mixture had a recall of 0.936, and has 0.958 to 0.968 with [a least effort](seed-round-absorbs-effort-factors.md).
The cause remains, so the test now also requires 0.95 of the large topics alone.
