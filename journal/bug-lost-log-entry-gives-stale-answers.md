# One lost log entry gave an old snapshot, and lost the next write

**Found by** an independent tester of the operator's tools (a model). Another found that a table without entry 1 did not exist.

**Symptom.** With entry 65 of 100 lost, a starting node answered on snapshot 64, and committed a new entry 65.

**Cause.** The search for the head took an absent entry for an upper bound, and so did each probe and each put.

**Fix.** A starting node lists the last directory of the log, so no gap hides later entries from it. A running node looks at the entry after
the absent one: with each put, with each read of new entries, and in a probe once its last such check is older than 50 times the check's
duration or than 1 s. A peer's newer head is evidence too. A table exists if entry 1 or 2 does.

**Cost.** Five listings when a node opens a table, and two more requests in at most one probe a second on S3. A check in every probe would
triple their requests. What remains: a running node that has missed all announcements does not notice the loss of two or more consecutive
entries after its head, and notices that of one up to 1 s late.

**Failed attempts.** A second round of requests after a probe had found entries made searches on a slow MinIO exceed their limit. With the
check in the background polls, an idle table cost over 0.1 requests a second.

**Tests.** `starting_node_takes_no_gap_for_the_end_of_the_log` and `node_that_is_behind_a_lost_entry_neither_answers_nor_fills_the_gap`.
`node_that_is_behind_two_lost_entries_does_not_answer` shows what remains, and is expected to fail.
