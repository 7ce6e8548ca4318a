# Searches beside a load overload a node of 256 MiB (open)

**Found by** an independent tester (a model).

**Symptom.** A node of 256 MiB with all roles and no `--cache-dir` gets 2M x 64 rows in appends of 4 MiB, and 20 searches a second. The check that each search ends within 3 s, and that the resident set stays within the limit, passed at c75ed3f and failed at 6ef9239c.

**Cause of the peak.** A release build peaked at 266 MiB, of which 78 MiB were pages of the program. When the load stopped, the node held 28 MiB of index in 121 MiB of anonymous memory. A debugger then called `mi_collect` on 31 of its 45 threads, and that fell to 77 MiB.
Each thread owns its partly used and retired pages, and the allocator's control thread could return only those that no thread owns. The program had grown by more than the headroom that this left.

**Wrong guesses.**

| Guess | Result |
| --- | --- |
| The budgets leave too little headroom | With 31 MiB less in them, the peak was 265 MiB |
| mimalloc's options `page_full_retain`, `page_reclaim_on_free` and `generic_collect` suffice | At 409,600 rows, 239 MiB in place of 258, in one run each |

**Fix of the peak.** Near the limit, a node below 2 GiB asks its threads to collect every 100 ms. Each does so at its next allocation of 4 KiB or more, and those of the compute pools also when they are idle.
Development builds with and without that ran side by side up to 1.72 million rows, and peaked at 216 and 266 MiB, with 58 MiB of program pages. An optimized build then loaded all 2 million rows and peaked at 232 MiB, with 59 MiB of program pages. A build with LTO had mapped 78 MiB, so it would be near the limit.

**Cost.** The two runs loaded their rows at the same rate. Appends and an update of 30,000 x 1,024 rows took 31.8 s of CPU time with it and 31.9 s without, and peaked at 194 and 227 MiB, in one run each.

**Open.** In that last run, 1,383 of 3,712 searches got 429, and one took 3.1 s. That was not traced, because all runs shared saturated cores. The index exceeds the query engine's budget, so searches read the store, and an append can wait for a rebuild for over 30 s.

**Test.** Neither part has a strict test, because both depend on the machine's load. `test_appends_beside_searches_stay_within_the_lowest_memory_limit` in `python/tests/test_memory_limit.py` has a like workload at 128 MiB, and is an expected failure that may pass.
