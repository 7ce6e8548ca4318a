# One lost log entry gave an old snapshot, and lost the next write

**Found by** an independent tester of the operator's tools (a model). Another found that a table without entry 1 did not exist.

**Symptom.** With entry 65 of 100 lost, a starting node answered on snapshot 64, and committed a new entry 65.

**Cause.** The search for the head took an absent entry for an upper bound, and so did each probe and each put.

**Fix.** A starting node lists the last directory of the log, so no gap hides later entries from it. A running node looks at the entry after
the absent one: with each put, with each read of new entries, and in a probe once its last such check is older than 50 times the check's
duration or than 1 s. A peer's newer head is evidence too. A table exists if entry 1 or 2 does.

That missed two or more consecutive lost entries. So a probe and a put also need a recent listing of the log after the head.

**Cost.** Five listings when a node opens a table, and two more requests in at most one probe a second on S3. A check in every probe would
triple their requests. A table in use takes two listings every 2.5 s on S3, and the first call after 5 s without one waits for them.
A running node that has missed all announcements notices the loss of one entry up to 1 s late, and that of more up to 5 s late.

**Failed attempts.** A second round of requests after a probe had found entries made searches on a slow MinIO exceed their limit. With the
check in the background polls, an idle table cost over 0.1 requests a second.

**Tests.** `starting_node_takes_no_gap_for_the_end_of_the_log` and `node_that_is_behind_a_lost_entry_neither_answers_nor_fills_the_gap`.
For longer gaps, `node_that_is_behind_two_lost_entries_does_not_answer` and
`node_that_is_behind_a_long_gap_on_a_slow_store_neither_answers_nor_fills_it`.
