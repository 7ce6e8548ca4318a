# Grouped searches take up to 10 s in an overload (open)

**Found by** an independent tester (a model).

**Symptom.** A search with `group_by` takes at most 60 ms alone, on 6M rows. At 1.5 times the node's capacity, beside ordinary searches, 7 to 11% of the responses took over 3.5 s, and up to 10.1 s.

**Cause.** `QuerySearch::search_again` gives each later pass a new deadline and arrival time, and forbids shedding it. `run_as_work` counts that pass's waits as work, which extends the call's deadline. Admission can refuse only the first pass.

**Direction of the fix.** Admit a grouped search for the cost of all passes, and keep its arrival time and one deadline. No fix was tried.

**Test.** `passes_of_a_grouped_search_share_one_deadline` in `vlake-query` is an expected failure. Simulated time has no CPU queue, so the passes wait for the store there. It does not cover the admission.
