# Sampled filters with a long literal exceed the memory limit (open)

- **Found by** an independent tester of searches (a model). 081f52b does not have it.
- **Symptom.** 100 successive searches with `'LITERAL' NOT IN (text0, ..., text63)` and a literal of 255 kB took a node of 256 MiB to 1,142 MiB. With one attribute, the peak was 81 MiB.
- **Cause.** From the code: binding copies the literal for each attribute, since [the earlier fix](bug-filter-literal-exceeds-memory-limit.md) merges only repeated ones.
  The recall monitor keeps the bound predicate of each sampled search, and counts only the size of the filter's text.
- **No fix was tried.**
- **Test.** `filters_that_compare_a_long_literal_with_many_attributes_stay_within_the_limit` in `vlake`, an expected failure.
