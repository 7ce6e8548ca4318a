# The seed round absorbs the factors on a low effort

**Found by** an independent tester (a model), on `3611df29`.

**Symptom.** A calibrated table of 400,000 x 64 in 30 topics had a recall of 0.92 to 0.945 once its clients hid their earlier results, with `id NOT IN`, updates or deletes. Traffic that moved to its largest topic had 0.93 to 0.948 until the audits noticed.

**Cause.** The stratum had the lowest effort of a curve, 0.06. The rank rule's target was then a sixth of the 96 cells that each seed round scans, so the seed round gave the measured recall. Every reason for more work multiplies that target:
hidden rows, flat results, high ranks, a changed index and the margin's factor. None had an effect below a factor of six.

**Fix.** Before any factor, a stratum counts with at least 0.8 times the effort at which the least target equals the seed round. That is 0.33 for 400,000 rows, 0.21 for 5 million, 0.15 for 30 million and 0.06 for 4 billion.
The curves are measured as before, so stored classes get it too.

These are single runs of the tester's scripts.

| Share of that effort | `NOT IN`: lowest recall of three rounds | Scanned rows: first round; eighth | Folds between deletes | Largest topic |
| --- | --- | --- | --- | --- |
| None | 0.930 | 3,900; 6,400 | 0.953 | 0.93 to 0.948, by the tester |
| 0.5 | 0.986 | 4,500; 16,500 | Not run | 0.960, and 0.951 in its worst 5 s |
| **0.8** | 0.993 | 5,100; 22,200 | 0.985, 0.988 | 0.971 |

With 0.8, updates gave 0.990 and deletes 0.991. I chose it for the slack in the last column. It also fixed [two sets of rare queries](rare-queries-resemble-measured-traffic.md).

**Rejected.** Raising only the effort among hidden rows: after a fold no tombstone is left, and the other factors would stay absorbed.

**Cost.** 31% more rows for an ordinary search of that table, and 46% on the test's. A table whose measured efforts are above the limit has none: 5M x 64 of the main job had 0.23. A status still reports the measured effort and its recall.

**Test.** `searches_that_need_only_the_seed_round_scan_more_among_deleted_results` in `vlake-node`. Without the fix its rows grow by a factor of 1.7, and with it by 4.4. Its smaller table keeps 0.96 either way, so only that count fails.
