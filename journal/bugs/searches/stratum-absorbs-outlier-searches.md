# A stratum absorbs the outlier searches of a query

**Found by** the developers (models), in [a study of the main job](../../main-job-regression.md).

**Symptom.** On 30M x 64, one query had 0.21% of all searches on the conservative path, at 6.4 million rows each, and was not measured as a popular query. That run cannot tell this cause from [an exclusion](one-missed-neighbor-excludes-a-query.md).

**Cause.** Noise puts some copies of a query into a stratum, and others beyond it. The pool has one entry for all copies, and the first copy decided whether that is an outlier. While a stratum collects new queries, as it does after each generation,
that copy is often an admitted one, and the rejected ones only added to its weight. A query that is an outlier at the effort of its searches, but not at that of the learner's observation, was never measured.

**Fix.** An entry counts the searches that were conservative or in a margin. From eight on it is measured as a popular query, wherever its observation lies. Those of a stratum without a curve do not count, and neither do the rejected
queries of an overloaded node, which include ordinary searches that it has refused.

**Cost.** One conservative search and a curve for each such query. That includes frequent queries that are conservative for another reason, such as a high `recall_target`.

**Test.** `outlier_searches_count_although_their_observation_is_in_a_stratum` in `vlake-query`.
