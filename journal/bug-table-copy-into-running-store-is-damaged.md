# An index node committed to a table that was still being copied into its store

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** The copy overwrote the node's entry, and the node answered `data_loss`.

**Cause.** A table counted as complete once entry 1 existed.

**Fix.** A log with a gap does not open. One that only lacks its end is recognized by an object that was staged
under a later snapshot, and takes no commit. A backup [does not open](bug-partial-copy-of-registered-files-takes-writes.md) without its end. A copy of a table that was being written can stay in that state, so the refusal ends when the
log has not grown for 60 s.

**Cost.** Such a copy takes its first write after 60 s. A copy that pauses for longer, or that writes the log in order before any other object,
is not recognized, so the manual asks for one rename.

**Open.** Those two cases look like complete tables. The first has the objects of a finished copy of a table that was being written, and the
second those of a table that has lost its files. Both of these must take commits, so no rule on the objects can refuse only the partial copy.

**Tests.** `log_that_is_still_being_copied_takes_no_commit`. `copy_that_pauses_for_over_a_minute_takes_no_commit` and
`copy_that_writes_the_log_first_takes_no_commit` are expected to fail.
