# One filter with a long literal exceeded the memory limit

- **Found by** an independent tester of searches (a model). 081f52b has it too.
- **Symptom.** `'LITERAL' IN (text, text, ...)` with a literal of 200 kB and 1,900 elements took a node of 256 MiB to 802 MiB.
- **Cause.** Binding copied the literal for each element, before equal conditions were merged.
- **Fix.** An attribute counts once in a list, however it is spelled. A table has at most 64.
- **Test.** `filter_that_compares_a_long_literal_with_many_elements_stays_within_the_limit`.
