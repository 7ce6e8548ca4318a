# `calibrate` ignores the samples that an existing stratum admits

**Found by** an independent tester (a model).

**Symptom.** One call had 3,000 queries of small topics and then 3,000 of large ones, on 700,000 rows. It reported a recall of 0.97 to 0.99, and the tester measured 0.88 for a batch of that mixture.
The next batch had 0.99. With the same samples shuffled, the first had 0.984.

**Cause.** The first samples of a stratum set its effort, and later ones that it admits are not measured.

**Failed attempt.** The node permuted the samples of a request by a hash of their index. That passed the test below, but two requests of 3,000 samples each still missed the recall.
It also changed the samples of every seeded test, and three of them failed: `change_of_the_filters_is_measured_without_a_return_to_the_conservative_path`,
`hard_query_with_many_searches_keeps_the_mean_over_all_searches` (recall 0.893) and `burst_of_one_query_leaves_its_stratum_enabled`.
Those failures were not traced, and the change was undone.

**Fix.** The learner keeps a second pool with all samples of `calibrate`, across calls. After the other steps for each 1,000 samples, it measures a uniform sample of 80 in each stratum that has as many there.
If their mean at the stratum's effort is below 0.965, it measures up to 224. If those lie over one standard error below it, the curve must keep their means too, and they join the stored samples.
The test of significance keeps repeated checks of shuffled samples from raising the effort by chance. A check never lowers an effort.

| 700,000 x 64, sorted samples | Without the check: recall, and scanned rows | With it |
| --- | --- | --- |
| Large topics; the two runs have one call of 6,000 samples, and 100 calls of 60 | 0.918 and 0.944; 24,000 and 29,900 | 0.982 and 0.987; 40,300 and 44,400 |
| The mixture | 0.954 and 0.967; 21,000 and 23,900 | 0.986 and 0.989; 33,100 and 33,000 |

**Cost.** I calibrated four tables of 300,000 x 64 with 4,000 shuffled samples of each of two kinds. Seven of the eight kinds scanned the same rows as without the check, within 0.2%.
One scanned 20,200 in place of 17,000, with a recall of 0.981 for 0.974. Those calls took 1.3 times as long in total, on a saturated machine. Each check has 16 or 32 conservative searches, so the factor can be higher on a large table.
A tester measured that on 1.5 million rows: 2.1 to 2.6 times the CPU time for 10,000 samples, and up to 4.4 times for a further call.

**Tests.** `calibrate_measures_later_samples_that_a_stratum_admits`, which was an expected failure, and `calibrate_measures_the_samples_of_later_small_calls`. Both fail without the check.
