# A paused node stored erased rows after the purge's sweep

**Found by** an independent tester (a model).

**Symptom.** A node is paused while it uploads the copies of an update. Rows are deleted and purged through another node, up to the phase `caches`. The node resumes, the purge is `done`, and a new,
uncommitted data file holds the erased rows.

**Cause.** The only sweep preceded the wait for the leases, and an acknowledgment said nothing about the node's writes.

**Fix.** A node [ends and discards its fenced writes](../../purge-completion.md) before it acknowledges, and a second sweep follows the last acknowledgment. That entry has the cost.
The external sort of a delta had a related mistake: it staged old rows under the current head, which the purge's fence need not pass. It now uses the head from which it has read them.

**Tests.** `purge_waits_for_an_upload_from_before_it_and_deletes_that`, `node_for_which_a_purge_has_not_waited_deletes_its_late_upload` and
`fence_discards_the_open_uploads_and_later_writes_of_its_paths_only`.
