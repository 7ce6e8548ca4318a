# The scripts of earlier testers, and the stores of earlier releases

An independent tester (a model) that had not written the code ran these checks on the real programs. It had four cores of a machine whose other programs kept the load average between 35 and 120 on 32 cores.

## The reproduction scripts

Earlier testers (models) wrote 155 scripts, each of which shows one bug or one input that a release got wrong. They are not in this repository. Several ran at once.

On a release build of 1f584e95, 149 passed unchanged at their first run. None showed a loss or a wrong answer.

| Script that did not pass | Class | Result |
| --- | --- | --- |
| A Delta table on S3 that is created again within a second | Intended: the sync gets 409 `source_mismatch` | Passes when it requires that 409, and then replaces the source |
| A backup that is refused because a node has written to the copy | Intended: a backup is read-only | Passes when it activates the copy before that write |
| Recall after the rebuild of an emptied table; the rebuild after all files are replaced | Intended: `stats` has fields that are not numbers | Both pass when they average only the numbers |
| An upgrade with an absent file | The environment: the program of 0.1.0 was not built yet | Passes unchanged with it |
| A node of 256 MiB that ingests 2 million rows beside searches | A bug, and an unresolved timeout | An append waited for a rebuild for over the script's 30 s. So it did with a less optimized build of c75ed3f on those busy cores. With a longer timeout, the node [exceeded its limit](bugs/memory/small-node-overload.md) by 24 and 28 MiB |

One more script prints six wrong answers of c75ed3f. All are gone: two cases have the right result, one has it after `--replace-source`, and three are refused as the changelog says.

`vlake demo` of that build answered all 39,794 searches, with a recall of 0.997 and no violation, beside 6 rebuilds.

### The second run

On a build of b7718296 with `--profile quick`, 154 of 156 passed, with those adaptations and that further script. Later commits were not checked.

| Script that did not pass | Class | Result |
| --- | --- | --- |
| Recall of paging with `NOT IN` | The environment | It printed a recall of 1.000, and then its connection was closed. By the script's times, that had been idle for over 120 s. Alone, it passed in 63 s in place of 160 s |
| The node of 256 MiB | Open | The append timed out again, also when the script ran alone and got 2.9 cores. A quarter of the searches got 429, and none took 3 s |

That append is a bulk write, which may wait for a rebuild. But the script passed with the release build of c75ed3f on another machine, so this may be a regression. Two candidates were not separated: a rebuild now takes more CPU time,
and near its limit the node returns each freed page to the kernel. Over half of the CPU time was system time, with c75ed3f too.

## Stores of earlier releases

The programs of 9d0efc9, 081f52b and c75ed3f were built from their commits. Each passed both checks against 1f584e95.

| Check | What it did |
| --- | --- |
| `benchmarks/check_upgrade.py --rows 100000` | A rolling upgrade under searches and writes, with one node killed. No search failed, and recall was at least 0.989 in each phase |
| A script with repeated kills | The old program wrote four tables of 6,000 rows, with registrations, upserts, deletes and a rebuild, and a backup of each. For 9d0efc9 that was a copy of the store. Then 11 to 14 new nodes were killed in turn, each soon after its first object of the migration |

After the kills, the store and the backup passed `verify`, four snapshots of each table had exactly their ids, vectors and values, and the last key had its receipt. All that held after an upsert and a rebuild too.

The only code that was left for old programs [continued their stopped loads](loads.md#stopped-loads-of-c75ed3f), and is deleted. The other `legacy` modules read stored data. A node still reads the heartbeats of earlier nodes, because the upgrade must wait for them.

On an optimized build of d7b751ce without LTO, the testers' 105 scripts of design, record, connectors, public, specs, operator and durability passed, and so did the 11 of limits. The script of many tables passes with 3,685 of its 7,000, because the others get 413. Those of answers and the older ones did not run.
