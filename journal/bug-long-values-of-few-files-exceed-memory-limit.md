# Long attribute values that only a few files have exceed the memory limit (open)

- **Found by** the model that [bounded the memory of attribute columns](bug-attribute-columns-exceed-memory-limit.md), as a limit of that fix.
- **Symptom.** One of 16 files has 100 rows with a value of 64 kB. A batch of 40 searches with k = 100 and an attribute in `columns` takes a node of 128 MiB to about 315 MiB.
- **Cause.** A request estimates the size of the values from eight files, which can miss that one. [Long ids](bug-long-ids-of-results-exceed-memory-limit.md) are estimated in the same way.
- **No fix was tried.**
- **Test.** `batch_that_returns_long_attributes_of_one_file_among_many_stays_within_the_limit` in `vlake`, an expected failure.
