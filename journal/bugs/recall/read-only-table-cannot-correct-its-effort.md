# A read-only table cannot correct its effort (open)

**Found by** a review of the design, and then reproduced by an independent tester (a model): a backup stayed at a recall of 0.85 after its traffic had shifted.

**Cause.** An effort is part of a snapshot, and a read-only table commits none.

**What changed.** Audits now run on such a table, so its status and its metrics report the low recall.

**Why it is open.** Each remedy that I found makes the results on one snapshot depend on something else, which breaks the promise that a search is repeatable. None was built.

| Remedy | Problem |
| --- | --- |
| The nodes apply the audits' correction in memory | A snapshot's results change over time, and differ between nodes |
| A read-only table always has six times the effort, or is conservative | A backup answers differently from its original, and from itself after its activation. The conservative path is also linear |
| The correction is an object beside the log | The same as the first, and it writes to a backup |

A client can send `"search_path": "conservative"` or a higher `recall_target`, or the operator can activate the table.

**Test.** The expected failure `read_only_table_keeps_its_recall_when_its_traffic_shifts`.
