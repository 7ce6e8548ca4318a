# A batch on rows with many short attributes read the data files

- **Found by** an independent tester of searches (a model). [The check of a batch's attributes](../memory/long-values-of-few-files-exceed-memory-limit.md) caused it.
- **Symptom.** With 32 attributes of 150 bytes and one integer in `columns`, 6 to 21 of 45 batches got 429, and 5 to 11 read data files.
- **Cause.** A batch kept all attributes of each result, counted them three times, and dropped them when that did not fit.
- **Fix.** A result with over 1 KiB of attributes keeps only the requested ones, which count once.
- **Cost.** Such a row is encoded again.
- **Test.** `batch_that_returns_few_of_many_short_attributes_needs_no_data_file` in `vlake-query`.
