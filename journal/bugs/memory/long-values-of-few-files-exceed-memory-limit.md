# Long attribute values that only a few files have exceeded the memory limit

- **Found by** the model that [bounded the memory of attribute columns](attribute-columns-exceed-memory-limit.md), as a limit of that fix.
- **Symptom.** One of 16 files had 100 rows with a value of 64 kB. A batch of 40 searches with k = 100 and an attribute in `columns` took a node of 128 MiB to about 315 MiB.
- **Cause.** A request estimates the size of the values from eight files, which can miss that one, and nothing checked the estimate.
- **Fix.** As for [long ids](long-ids-of-results-exceed-memory-limit.md), a batch reserves the rest as its results arrive. If that fails, it drops their attributes.
  That left peaks of 118 to 142 MiB, because up to four searches a thread each held 6 MB, and the test failed in 4 of 26 runs. A batch that returns attributes now runs its first search alone, and
  then only as many at once as fit with the longest attributes so far. The peaks are 98 to 107 MiB.
- **Cost.** Such a batch reads its columns from the data files. Any batch that returns attributes takes the time of one more search.
- **Test.** `batch_that_returns_long_attributes_of_one_file_among_many_stays_within_the_limit` in `vlake`.
- **Second symptom.** The candidates of the searches in flight still had only the estimate, for ids too. With 1,000 ids of 16 kB in one of 16 files, a batch of 60 searches with k = 1000 took a node of 128 MiB
  to over 1 GiB before it got 413.
- **Second fix.** A candidate [omits the values that exceed the estimate by far](../../long-values-of-candidates.md), which also has the options and the cost.
- **Tests.** `batch_that_returns_long_ids_of_one_file_among_many_stays_within_the_limit` and `searches_return_the_long_values_of_one_file_among_many` in `vlake`.
