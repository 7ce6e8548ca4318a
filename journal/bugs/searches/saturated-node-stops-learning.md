# A saturated node stops the learning that would relieve it

**Found by** the developers (models), in [a study of two suspected regressions](../../outlier-cost.md).

**Symptom.** 1M x 768 got 1,000 rows a second on a busy machine. Its classes were not measured again for 150 s, while their efforts rose to 3.7 times the measured ones. A search scanned 219,000 rows in place of 68,000, and up to 71% were refused.

**Cause.** Learning runs on idle cores unless it is urgent, and the conservative references of a measurement stay there even when it is overdue. A refusal made it urgent only if the conservative searches took more time than all calibrated ones.
The effort that an unmeasured change adds counted as calibrated time, so it made urgency *less* likely.

**Fix.** That added effort counts with the time that learning can save, as a margin's does. A refusal makes the learning urgent from a fifth of the searches' time on, in place of half.

**Cost.** In such an overload, learning takes up to a quarter of the node. That includes the observation of refused searches, also if no measurement can help.

**Tests.** `refusals_make_the_learning_urgent_although_calibrated_searches_take_most_of_the_time` in `vlake-node`, and `time_of_an_unmeasured_effort_counts_as_conservative` in `vlake-query`.
