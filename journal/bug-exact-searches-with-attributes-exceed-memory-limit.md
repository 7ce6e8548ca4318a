# Concurrent searches that return attributes exceed the memory limit (open)

- **Found by** an independent tester of searches (a model). 081f52b has the case with `exact` too.
- **Symptom.** With an attribute of 8 kB, 120 clients with `exact`, k = 60 and another attribute in `columns` took a node of 256 MiB to 290 MiB. Without `columns`, the peak was 114 MiB.
  A filter on a pending attribute does it too. With values of 60 kB, the case of [the earlier fix](bug-attribute-columns-exceed-memory-limit.md) with 100 clients and k = 100 still took 540 MiB.
- **Cause.** From the code: `try_reserve_attributes` reserves nothing up to 512 KiB a request, and a pass holds k candidates for each search and each file in flight.
  The cause of the case with 60 kB is not established.
- **No fix was tried.**
- **Test.** `searches_of_one_pass_share_the_attributes_of_a_row` in `vlake-table`, an expected failure. It shows the copies, not the resident set. The case with 60 kB has no test of its own.
