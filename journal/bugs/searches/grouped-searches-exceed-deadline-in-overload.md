# Grouped searches took up to 10 s in an overload

**Found by** an independent tester (a model).

**Symptom.** A search with `group_by` takes at most 60 ms alone, on 6M rows. At 1.5 times the node's capacity, beside ordinary searches, 7 to 11% of the responses took over 3.5 s, and up to 10.1 s.

**Cause.** `QuerySearch::search_again` gives each later pass a new deadline and arrival time, and forbids shedding it. `run_as_work` counts that pass's waits as work, which extends the call's deadline. Admission can refuse only the first pass.

**Fix.** All passes run in the search's own context (`Context::run_pass`), with one deadline and one arrival time, so older searches end first. Their CPU times add up to the cost of the search, which can be
refused when it becomes costly, and not later. Each pass extends the deadline only by its own work: 20 ms, eight times its predicted CPU time, and up to four reads.

**Rejected.** Admitting the search for all its passes at its arrival: their number depends on the sizes of the groups, which only the passes show.

**Cost.** A refusal can follow the first cheap passes, whose work is then lost. And a search of many cheap passes now counts as costly, so a saturated node answers fewer of them.
These are single runs of the tester's script for 15 s, on cores that compilers shared. Its rate is 1.5 times the capacity that it has just measured, which was noisy.

| Build | Rows | Offered a second | Answered | Over 3.5 s | Slowest |
| --- | --- | --- | --- | --- | --- |
| Before, release | 1M | 578 | 30% | 114 | 6.0 s |
| After, dev | 1M | 276 | 7% | 0 | 1.8 s |
| After, dev | 6M | 156 | 18% | 0 | 1.5 s |

**Test.** `passes_of_a_grouped_search_share_one_deadline` in `vlake-query`. Simulated time has no CPU queue, so the passes wait for the store there. It does not cover the admission.
