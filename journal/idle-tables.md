# Idle tables

**Problem.** An idle table cost 5 to 6 store requests a second on one node with a retention of 60 s. The indexer's discovery probed
every log twice a second, each node polled each log once a second, and GC ran every 6 s and committed once a minute. Those commits
lengthened the replay of every later round.

| Option | Verdict |
| --- | --- |
| Back off each table's poll with its idle time | The first write after a quiet hour would wait for a poll if its announcement is lost, and the cost still grows with the nodes. |
| Put a commit counter in the heartbeats | It would cover partitions too, but a listing shows no content, so it needs a read for each peer. Not built. |
| Trust announcements while every node with a heartbeat is reachable, and repeat them | Chosen. Any change of the view, and any unreachable node, brings back the poll of 1 s, so the index lag under faults is unchanged. |
| No expiry commits on an idle table | The fence would never pass the files of a writer that failed last. |
| Skip rounds until a snapshot can expire, then back off from 10 minutes to a day | Chosen. |

## Results

One node with all roles and a directory store, indexed tables of 5,000 x 32, retention 60 s, in windows of 30 s after the last table
was indexed. One run each, on a shared machine.

| Requests a second and table | 0 to 30 s | 30 to 60 s | 60 to 90 s | 90 to 120 s |
| --- | --- | --- | --- | --- |
| 0.1.0, 300 tables | 5.1 | 5.4 | 5.8 | 6.0 |
| Now, 1,000 tables | 1.0 | 0.46 | 0.025 | 0.018 |

The first minute is the expiry of the load's snapshots. Of the 0.018, the poll is nearly all. The peak resident set with 1,000 tables
was 418 MiB of 1 GiB. The two changes were not timed apart; by request kind, GC was at least 1.3 of the old 5.1.

**A wrong guess.** With three index nodes the simulated test still counted 0.115. A standby runs one round in four, but it waited out
the same idle period and then ran as often as the preferred node. Its backoff is now four times as long: 0.066, over the first 50 minutes.

## Memory

Each table kept 64 recent snapshots of about 10 KB. Releasing them by age alone would leave the memory proportional to the commit rate,
so each table gets a share of the catalog's cache, and keeps the last four for 5 s in any case.

## The intervals as built

Background work follows the announcements, which a committer repeats until they arrive. A node polls a
log, and lists the store for new tables, once a second while its view changes or a node with a heartbeat
cannot be reached. Otherwise the whole cluster does so about once a minute. A search always probes.
