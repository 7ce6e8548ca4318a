# Filters on a pending attribute get other searches refused (open)

- **Found by** an independent tester of searches (a model). [The fix that answers such filters](bug-filter-refused-until-rebuild.md) caused it.
- **Symptom.** With 3,000 files and 150 such searches a second on a node of 512 MiB, 77% of the unfiltered searches got 429, also those of another table. With an indexed attribute, none did.
- **Cause.** From the code: `admit_and_search_all_files` limits vector components, not searches or files. These searches have no deadline, and take all permits of `admit_query`.
- **No fix was tried.**
- **Test.** `filters_on_a_pending_attribute_leave_permits_for_other_searches` in `vlake-query`, an expected failure.
