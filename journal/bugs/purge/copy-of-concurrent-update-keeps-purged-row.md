# A finished purge left a deleted row in the copy of a concurrent update

**Found by** an independent tester (a model).

**Symptom.** An update of 400,000 rows in registered files was running. One of them was deleted and purged. The update committed afterwards, and the purge reached `done` while a current file held the row.

**Cause.** The purge looked for the copies of updates only after a part that had rewritten a file, and only until its call returned.

**Fix.** A purge begins with the commit `BeginPurge`, and then flushes the pending writes. So each copy that was committed earlier is among the files that it inspects. A copy that was staged under an earlier snapshot and commits later
is accepted by `apply` only if its rows were checked on a snapshot from `BeginPurge` on, and none of them is deleted. This holds for each `ReplaceFiles`, so also for the copies of another purge. An update stages the affected copies again.
The look at what is running is gone.

**Options that were not built.**

- *The same rule at `RequestPurge`, without a new commit.* A copy could commit between the purge's last part and that request.
- *Reject every copy from before the purge, or raise the fence.* That is simpler, but an update of ten minutes would never commit beside a purge every five.

**Cost.** One more commit in a purge. An update in flight selects once more, and stages again the copies that hold a deleted row. Another purge in flight repeats its part.

**Tests.** `purge_erases_a_row_that_a_concurrent_update_has_copied`. `purge_rewrites_the_copy_that_an_earlier_purge_commits_under_it` asserted that such a copy commits and is then rewritten. As
`purge_rejects_the_copy_that_an_earlier_purge_commits_under_it` it has the same schedule and the same search for erased rows, and expects the first purge to erase both rows.
