# A read-only table cannot correct its effort for a named snapshot or a batch (open)

**Found by** a review of the design, and then reproduced by an independent tester (a model): a backup stayed at a recall of 0.85 after its traffic had shifted.

**Cause.** An effort is part of a snapshot, and a read-only table commits none.

**Fix, for single searches.** The calibrating node applies a failed audit's correction to a copy of the classes in memory, by the rules of a writable table. Each node's traffic report has the hash of its copy,
and the response has the classes if that differs. So all nodes have the correction about a second after their next search, with no store request. The first report after an activation commits it.

Such an answer can differ from an earlier one on the same snapshot. So it has `stats.searched_snapshot`, which already marks the answers that need not repeat, and the ways to avoid that stay:
a search with `snapshot` or a cursor, and a batch, use the committed effort. An audit repeats each search with the effort that it had, so the status still reports their low recall. Those audits cause no further correction.

**Why the rest is open.** Their results must be a function of the snapshot, which a backup shares with its original. Unless that function is exact, some queries have a low recall under it, and traffic can consist of those.
So no fix keeps both promises. The same holds for an earlier snapshot of a writable table. A client can send `"search_path": "conservative"` or a higher `recall_target`.

| Rejected, and not built | Problem |
| --- | --- |
| The correction in memory for all searches | A named snapshot's results change over time, and differ between nodes |
| A read-only table always has six times the effort, or is conservative | A backup answers differently from its original, and from itself after its activation. All its traffic pays, and each search must ask the store whether the table is still read-only |
| The correction is an object beside the log | The same as the first, and it writes to a backup |

**Cost.** No scanned row until an audit fails, and then at least twice the stratum's effort. Nothing measures a read-only table, so that effort does not fall. A node that restarts has the committed effort until its first report,
and a new calibrating node needs its own failed audits. Each node holds a second copy of a corrected table's strata.

**Tests.** `read_only_table_keeps_its_recall_when_its_traffic_shifts` was an expected failure, and now runs on two nodes. `activation_commits_the_correction_of_a_read_only_table` checks the commit.
`named_snapshot_of_a_read_only_table_keeps_its_recall_when_its_traffic_shifts` is the strict expected failure, with a recall of 0.79.
