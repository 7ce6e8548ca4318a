# A write that got 503 undid a later update, and escaped a later delete by filter

**Found by** an independent tester (a model), in a review of the code that it then confirmed on real processes. The random histories had not hit it.

**Symptom.** An upsert got 503. An update of one of its ids then returned 200, and the row had the upsert's values. A delete by filter reported 9,000 rows, and 9,000 matching rows remained. It took either a pending upsert during
a short outage of the store, or a put of the upsert's log entry that the store applied late.

**Cause.** The commit protocol orders a failed write before each later one *in the log*. But an update takes effect where it *selects*, which is earlier than its entry. The failed write landed in between, and
`carry_deletes` hid the update's copy, as it does for a concurrent upsert.

**Fix.** A committer puts a write only into an entry whose predecessor existed during the call. So a write that has ended before a row change began is committed in the head that the change reads first, or in the next entry.
It may still be pending. The operation now carries `EarlierWrites`, and `apply` rejects it

- if it was selected on that first head, and any write has followed;
- if a write that was pending in its selection's snapshot, and may be an earlier one, has become visible since.

A write that is still pending at the commit has an open call, because the committer has all others released first. It is then concurrent, and either order is valid. The next selection is on a later head, and the set of earlier
pending writes only shrinks, so this causes a bounded number of attempts. They reuse the staged copies. A node whose cached head already shows the rejection selects again without sending the commit.

**Options that were not built.** They were judged on paper.

| Option | Why not |
| --- | --- |
| Release the abandoned writes before the selection | It misses the late put. It also asks all nodes for their open calls in each update. |
| Commit an empty entry before each selection | Each update would cost two entries and two round trips, also on an idle table, where the check above costs nothing. |
| Reject after any write since the selection, in every attempt | A change of a large table would never commit beside continuous appends. |
| Reject only if the very next entry has a write | The state would need a history of its entries. It keeps only the snapshot of the last write. |

**Cost.** If another write commits during the first attempt, the change selects a second time: a lookup of its ids, or the filter on the new files. Of the changes that share a log entry with an earlier write and have seen no newer head,
each also commits twice. In the simulator with the latency of S3 and 60 updates a second, where nearly every update selects twice, the mean of 1,533 updates rose from 0.40 s to 0.44 s.
Runs of real processes on a saturated machine were too noisy to compare.

**Tests.** `row_changes_see_the_writes_that_have_failed_before_them` runs the simulator's new workload `--failed-writes`. An outage begins at the put of a write's entry, and that put is lost, applied at once, or applied after the next row change
has selected. A repeat with the key then tells whether the first attempt took effect, in which case the change must have seen it. With the check switched off, 37 of 40 seeds fail.
With it, none of 250 other seeds does, in which 1,386 failed writes took effect.

`update_undoes_no_concurrent_write` required that an update has no conflict with deletes and upserts during its staging. Those of a first attempt cannot be told from late ones, so it now sends them during the second attempt, with the same assertions.
