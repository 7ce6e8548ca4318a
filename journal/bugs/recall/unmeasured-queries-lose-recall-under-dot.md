# Unmeasured queries within a class lose recall under `dot`

**Found by** the project's own tests, as two cases of [rare queries](rare-queries-resemble-measured-traffic.md).

**Symptom.** A table of 30,000 x 100 had learned noisy copies of its rows. Queries with a common shift then had a recall of 0.929 to 0.959 on six indexes, and new rows as queries had down to 0.935 on earlier ones.

**Cause.** The classes admit those queries, whose results lie in later cells than those of the samples. The rank rule follows the mean rank of the results, which one or two late results hardly raise,
and it starts a further round only for 2.4 times the work so far.

**Fix.** Under `dot`, a calibrated search requires 1.6 times the highest rank of its results' cells, up to the rule's target. If it has scanned fewer, a further round scans 1.5 times that number.
Trials leave the check out. Otherwise the measured effort would fall until the samples were back at the target.

| Design | Shifted queries: recall | Scanned rows of ordinary queries, on 200,000 x 64: stored-like; cross-modal |
| --- | --- | --- |
| Before | 0.929 to 0.959 | 7,750; 13,900 |
| 1.5 times the effort | 0.985 to 0.995, on five indexes | Not run. It was 1.35 to 1.47 times the rows on the small table |
| 1.33 times the rank, with a limit of 2.7 times the target | 0.959 to 0.972 | Not run |
| 1.6 times, up to twice the target | Not recorded | 10,100; 23,500 |
| **1.6 times, up to the target** | 0.973 to 0.982 | 8,830; 17,400 |

**Cost.** 14 and 25% more rows for those ordinary searches, whose recall rose from 0.967 and 0.963 to 0.971. On a million rows they scan 20,000 and 51,500, which I did not measure without the check.
The check asks for at most 1.5 times the rule's target, so the factor cannot grow with the table.
The other metrics pay nothing. I left them out because no test of theirs needs it, and because it does not find [the planted rows](rare-queries-resemble-measured-traffic.md#a-constant-factor-and-a-rule-that-follows-the-results).
It widens the margin where the results show a need, and queries that differ more from the samples can still exceed it.

**Tests.** `foreign_queries_within_a_class_keep_their_recall_under_dot` and `queries_like_the_rows_within_a_class_keep_their_recall_under_dot` were expected failures. The learned mode no longer exempts those sets.
