# Conservative searches with a large `k` make calibrated ones time out

**Found by** the developers (models), in [the second run on 4 billion rows](../../scale-run-cell-map.md), on `3611df29`.

**Symptom.** Beside 5,000 searches a second with `k` = 10, 100 had `k` = 1,000, which the table had not learned. In 33 s, 822 of the ordinary ones had no answer after the client's 5 s, and their p99 rose from 79 to 182 ms. Of 4,000 large ones, 1,410
got 429, and the others took a median of 1.1 s. The nodes computed for 45% of their time. Once the table had learned that `k`, nothing failed.

The log has 495 further calibrated searches that were slow. Their medians are 2.8 million scanned rows and 3.8 s, of which the stage `local` took 3.7 s.

**Cause.** By inference from that stage and from the refusals after 5 s: a calibrated search that opens many clusters waits in `reserve_wide_state` behind the conservative ones, which run one at a time on a table of this size.

It also reserved the state for all clusters of the table, as they do, although none of its checks opens them all.

**Fix.** A calibrated search reserves for four times the clusters of its round, from a budget of its own. If it exceeds them, on either path, it gives that back and reserves again.

**Cost.** That budget is a quarter of the former one, so a quarter fewer conservative searches run at once on a table where several fit. The large run was not repeated.
A wide calibrated search still shares the CPU budget of the costly ones, and gets 429 once eight of those for each thread are admitted. That takes about three times this run's rate.

**Test.** `calibrated_wide_search_does_not_wait_for_conservative_ones` in `vlake-query`. It tests the budgets, and not a whole search.
