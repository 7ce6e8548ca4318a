# Pages and groups ended early near `max_distance`

**Found by** an independent tester (a model), who compared all pages of searches with brute force on a table with many copies.

**Symptom.** A paged search with `max_distance` returned a null `next_cursor` while rows within the limit remained. With 1,000 copies just within the limit, 13 of 40 queries
lost 6% to 51% of their rows. Four of them also lost up to 21% of their groups with `group_by`.

**Cause.** A page or a pass with fewer than `k` rows counted as the last one. But the limit also removes a row whose estimate is within it and whose exact distance is not.
Any number of rows with higher estimates can then still be within the limit.

**Fix.** A shortened page or pass is the last one only if a row was beyond the limit by more than twice the error of the estimates, or if no row is left. Otherwise the search goes on.
A single page can still lack the few rows that such removed rows have displaced, which counts toward its recall.

**Test.** `pages_go_on_after_a_row_whose_estimate_is_within_max_distance`.
