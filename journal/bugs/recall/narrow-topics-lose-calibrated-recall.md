# Narrow topics of unequal sizes had a mean recall of 0.80

**Found by** an independent tester (a model).

**Symptom.** A static table of 1M x 64 had 5,000 topics with Zipf sizes, and a cosine of 0.98 within a topic. After it had learned its live searches, their mean recall was 0.78 to 0.83 for good.
The five largest topics had 38% of the queries, and a recall of 0.5. The status said 0.975, and the audits 0.98. All these figures are the tester's.

**Cause.** Two queries counted as copies within 6% of the table's variance, even without a common neighbor. So each topic gave one sample, whatever its traffic, and the curve was that of the small topics.
The audits preferred queries that were no copy of a sample, and so had the same bias.

**Fix.** Copies must share half of their results. A curve keeps the mean over the searches as well as that over the distinct queries, and audits are drawn uniformly. See [the design](../../representative-recall.md).
The same distance had admitted a whole topic as the copies of one popular outlier, and had hidden bursts within a topic. Both now use the results too.

**Cost.** The learner must search each reported query before it can tell a copy. Traffic whose frequent queries are hard gets more effort.

**Tests.** `narrow_topics_of_unequal_sizes_keep_their_mean_recall`, `hard_query_with_many_searches_keeps_the_mean_over_all_searches` and `skewed_traffic_keeps_its_recall_through_a_random_history`.
