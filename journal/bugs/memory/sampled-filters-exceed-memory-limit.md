# Sampled filters with a long literal exceeded the memory limit

- **Found by** an independent tester of searches (a model). 081f52b does not have it.
- **Symptom.** 100 successive searches with `'LITERAL' NOT IN (text0, ..., text63)` and a literal of 255 kB took a node of 256 MiB to 1,142 MiB.
- **Cause.** Binding copies the literal for each attribute. The recall monitor keeps the bound predicate of each sampled search, and counted only the size of the filter's text.
- **Fix.** It counts the strings of the predicate. The peak is now 154 MiB.
- **Cost.** A search whose predicate is larger than that of the longest plain filter is measured without its filter.
- **Test.** `filters_that_compare_a_long_literal_with_many_attributes_stay_within_the_limit` in `vlake`, and `literals_of_sampled_filters_stay_within_the_bound` in `vlake-query`.
