# `keep_updated_rows` disabled the checks of later replacements

**Found by** an independent tester (a model), in the unreleased [check of updated rows](updated-row-outlives-its-file.md).

**Symptom.** A compaction with `keep_updated_rows` changed no vector. A later replacement with new vectors, without that option, succeeded and left an updated row with its old vector.

**Cause.** The option skipped the whole comparison, which also links the added files to the copies.

**Fix.** With the option, a replacement still compares and links, but refuses nothing, also if an object is damaged.
A copy whose vector differs is not linked: the user has chosen to keep it, and a link would refuse each later compaction.

**Cost.** A replacement with the option reads as much as one without it. That was not timed.

**Test.** `test_compaction_with_keep_updated_rows_keeps_the_check_of_later_calls` in `python/tests/test_updated_copies.py`.
