# Searches that returned attributes exceeded the memory limit

- **Found by** an independent tester of searches (a model). 081f52b has it too.
- **Symptom.** With a string attribute of 8 kB, concurrent searches whose `columns` were attributes took a node of 256 MiB to 472 MiB. With 60 kB, one batch took 1,932 MiB.
- **Cause.** Each candidate holds all attributes of its row, and nothing was reserved for them.
- **Fix.** A request estimates them from the layouts of eight files and reserves them, as it does for [long ids](long-ids-of-results-exceed-memory-limit.md).
  If that would leave less than half of the budget, it reads its columns from the data files, within that path's budget.
- **Cost.** A request with over 512 KiB of such values reads data files while the node lacks that memory.
- **Failed attempt.** When requests waited for the reservation, 62 of 64 concurrent ones got 429. The holders need the same budget for their columns.
- **Limits.** As for ids: the estimate misses long values that only a few files have, and an owner reserves nothing for its peers' searches.
- **Test.** `batches_that_return_attributes_of_rows_with_long_values_stay_within_the_limit`.
