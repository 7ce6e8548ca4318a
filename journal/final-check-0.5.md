# The last check of the promises, at 3e25644e

An independent tester (a model) ran this check on the release binary. No run lost a confirmed write or gave a wrong row.
No later commit of 0.5.0-dev changes the programs. There are two finds: a purge that ends while an unused object holds an erased row, and a false refusal of a compaction.

## Workload

Three nodes and two tables run as separate processes, on a directory in memory or on MinIO with four drives. Clients record every call and its answer.
A checker replays the writes in the order of their snapshots, and compares each answer with the rows of its snapshot.

- **Earlier load.** An earlier tester's load and checker, unchanged. It sends appends, upserts, loads, deferred and bulk writes, updates and deletes by id and by filter, registrations,
  compactions, removals, purges, drops, alias switches and repeated keys. It reads with gets, counts, scans, searches and listings, also of earlier snapshots.
- **Extended load.** It adds writes through an alias, `keep_updated_rows`, batches, pages, groups, `max_distance`, and backups. A node of its own scans, searches and verifies a backup,
  also after a failed repeat. When a purge is done, the load reads all of the table's data objects.
- **Faults**, up to two at a time. Nodes are killed, drained, paused for up to 22 s, cut off from peers or the store, and restarted with an intact, old, empty or corrupt cache. Their clocks shift by 10 minutes.
  MinIO is killed (rarely), and its requests are held, lost, repeated or failed. The extended load also makes cache disks hang.
- **Updated rows.** A separate model checks the last fix. It updates, compacts, divides, purges and removes registered files, and gives them new vectors, with concurrent updates, kills and pauses.
  A call must be refused exactly if it concerns a live updated row. Its ids are unique.

## Runs

Seconds are those of the load, without the final checks. Recall is the mean over the sampled searches. The tables are small, so it says nothing about large ones.
Runs with * had eight cores to themselves, two runs at a time at most. The others shared busy cores.

| Load | Store | Seconds | Faults | Calls | Recall | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| Earlier | Directory | 120 | 23 | 9,932 | 0.999 | 0 |
| Earlier | MinIO | 120 | 21 | 6,222 | 1.000 | 0 |
| Earlier * | Directory | 120 | 21 | 10,165 | 0.999 | 0 |
| Earlier * | MinIO | 120 | 25 | 7,148 | 0.999 | 0 |
| Extended, no faults | Directory | 35 | 0 | 3,573 | 1.000 | 0 |
| Extended, no faults | Directory | 35 | 0 | 4,102 | 0.999 | 0 |
| Extended | Directory | 120 | 22 | 9,212 | 0.998 | 0 |
| Extended | MinIO | 120 | 18 | 5,111 | 0.999 | 1, caused by the test |
| Extended, conflicts on 200 ids | Directory | 120 | 20 | 15,883 | 1.000 | 0 |
| Extended, 128 dimensions, 1 MiB for the index | Directory | 120 | 17 | 7,218 | 0.999 | 0 |
| The same * | Directory | 90 | 12 | 8,639 | 0.999 | 1: the purge |
| Extended, short retention * | Directory | 110 | 21 | 9,733 | 0.999 | 0 |
| Extended, short retention * | MinIO | 110 | 24 | 6,814 | 0.999 | 0 |
| Updated rows, three runs | Directory | 185 | 34 | 10,948 | Not measured | 0 |
| Updated rows | MinIO | 60 | 11 | 3,585 | Not measured | 0 |
| An earlier tester's load of purges, backups and restores | Directory | 60 | 15 | Not counted | Not measured | 0 |
| An earlier tester's replacements with null vectors | Directory | 60 | 0 | 1,641 operations | Not measured | 0 |

The violation that the test caused is the exit of a paused node with SIGHUP, when the shell that had started the run ended. A paused `sleep` ended in the same way.
A write that a drop leaves undecided makes some reads uncheckable: 683 in all runs, and 291 at most in one.

**Planted violations.** The checker reported 38 of 38 that were planted in a good record: the earlier tester's 28, and 10 for the new checks. The model of updated rows reported planted lost deletes too.

**Notes of the earlier checker.** It has no violation on either store, but it has notes:

- Four compactions on the directory got the 400 for a shared id.
- Two scans on MinIO got 503 "the call outlasted retention_seconds" after 6 and 7 s. Their table had been dropped and created again meanwhile, so the message names the wrong cause.
- The rest are refusals that the load provokes: dropped tables, removed attributes or files, reused keys, and loads that were aborted, resumed or out of order.

**Time.** In the five runs with *, no call with a deadline took over 3.2 s on a healthy node, and no healthy node answered 429. Such nodes answered 503 only to three scans whose snapshot had expired or been dropped. One backup took 43 s.
On shared cores, four small calls took over 3.2 s, 12 updates and deletes by filter took over 40 s, and about 400 calls got 429. Those 12 and nearly all the 429s are from the run with 1 MiB for the index, and did not repeat on free cores.

## Promises

| | Ids |
| --- | --- |
| Checked | B1 to B3, B6, W1 to W8, W14, W15, W18, W22, U1 to U4, U6, U8, U9, U11, U12, S1 to S4, S6, S7, S13, G1, G2, P1, P2, A1, A3, N10, I3 |
| Checked by the rows or statuses that result | W9, W10, W16, U10, S8, S9, S11, S12, S15, S18 to S21, P3 to P6, P8, P9, K1, K2, K5, K6, K8, K13, G3 to G7, A5, N5, N9, O3 |
| In part | P7: data objects after 14 purges, and all objects of the table after three more. P13: six backups. B5, R1, R2: one mean a run. B4, N1 to N3, U7: the times above |
| Not checked | B7 to B12, W11 to W13, W17, W19 to W21, W23, U5, S5, S10, S14, S16, S17, A2, A4, A6, P10 to P12, P14, P15, the expiry of keys and loads, a power loss, upgrades, and the rest of R, N, K, L, I, C, T, O and M |

## Finds

Both are open: [a refused part of a load keeps a purged row](bugs/purge/refused-part-keeps-purged-row.md), and [a compaction is refused for a shared id](bugs/updates/compaction-is-refused-for-shared-id.md).

## Leads

- Other writes that are refused after their upload may leave objects with erased rows too.
- Only 14 purges of the extended load were seen to end, and three of them on MinIO. Index objects and caches were searched for erased values only in the earlier tester's load of purges, without pauses.
- Changes of vectors were checked only with unique ids.

## The simulator

| Workload | Seeds | Failures |
| --- | --- | --- |
| Default | 5,000 from 950000000 | None |
| `--row-changes` | 5,000 from 951000000 | 7, all of them time limits |

| Seeds | Failure |
| --- | --- |
| 951000638, 951001649, 951003302 | A replacement of files takes 3.2 to 4.3 s, which is [known](bugs/replacing-files/replacement-beside-updates-takes-over-3-s.md) |
| 951003740, 951003710 | [A write gets 503, and a row change takes over 6 s](bugs/updates/writes-beside-row-changes-miss-deadline.md) |
| 951001545, 951002705 | A scan exceeds the simulated client's 6 s, as in [the earlier check](final-check.md#five-simulator-seeds-that-fail). It has no deadline, and checked nothing |

## The testers' scripts

The 280 scripts with which independent testers had shown bugs up to 6ef9239c ran on the release binary, most of them once and on busy cores. 279 pass. Two of those had to be run again with the right path to the alert rules.

- The other one hides a row by a delete whose client had given up, and which a paused node read later. That is an [assumption](../docs/guarantees.md#assumptions), and a race: it failed in this run, and in none of 24 on free cores. On busy cores, c8e1f6e6 failed 4 of 24 and 6ef9239c 6 of 24.
- The scripts for the node of 256 MiB and for a directory marker on S3 ran on free cores. On busy ones they had failed with c8e1f6e6: an append exceeded 30 s, and the mock of S3 failed the check of put-if-absent, also with 6ef9239c.
- The script with 7,000 tables passes only because creations now get 413 at a limit.

## Upgrades, the README and speed

`benchmarks/check_upgrade.py` passed from 9d0efc9, 081f52b, c75ed3f and 6ef9239c.

On a fresh clone, `cargo install --locked --path crates/vlake` took 8 minutes on 32 busy cores. `vlake demo` held every promise. The four commands of the first search, on 5,000 x 768, returned the ten rows that NumPy finds, in the same order.

The main job answers [0.71 times as many searches as 6ef9239c, and 1.43 times as many as the baseline](../docs/search-paths.md#measured-speed).

## The history checks

**The checks on MinIO and Ceph failed once each,** beside two optimized builds and a load average of 80 to 90 on 32 cores. Each had one 503 from a healthy node, and no other violation: an append that had waited 8.4 s under late and throttled requests,
and a search of an earlier snapshot. They took 186 and 323 s. That is the open bug of stores that are short of CPU, and no fix was tried. With the same programs on 16 free cores they passed, in 115 and 176 s.

The suite's checks fail on a 503, but enforce no limit of 3 s. One run of 150 s on a directory with that limit passed: its slowest call took 0.98 s. Ten passes in a row were not tried, and MinIO and Ceph would miss the limit.
