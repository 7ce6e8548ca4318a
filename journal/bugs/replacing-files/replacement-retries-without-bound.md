# The replacement of a rewritten file never ended during continuous deletes

**Found by** a test of [a related bug](rewritten-file-starves-during-upserts.md), which ran for over 3 minutes and took 9.5 GB.

**Cause.** Each delete of 3,000 ids has a false positive in `ambiguous_ids`, so `apply` rejects the replacement. The writer ruled the match out, added the
deleted ids to the operation and committed it again, without a limit. It succeeds only if no such delete commits during an attempt, and the operation grew with each one.

**Fix.** The 65th such conflict ends the call with 503, whose message says to pause the deletes.

Since `ambiguous_ids` has three hashes, the replacement succeeds under that load, unless the file has millions of rows.

**Test.** `replacement_of_a_rewritten_file_ends_during_continuous_deletes` in `vlake-table`.
