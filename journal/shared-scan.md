# Searches that block the store

## Problem

The [third review](history-check.md#third-review) left two violations of "never blocked" without a known cause, and searches
of a [bulk backlog](bulk-load.md) timed out where they should be answered or refused.

All runs here share five cores of a busy Zen 5 machine. MinIO is in a network namespace of its own, behind a veth pair with
`tc qdisc add dev DEVICE root tbf rate 300mbit burst 128kb latency 200ms` on both ends. Changed binaries had no LTO, and
`vlake-query`, `vlake-node` and `vlake` at `opt-level=1`; the start commit was a full release build. Each figure is one run.

| Setup | Link | Arguments of `vlake-history run --latency-limit-seconds 3` |
| --- | --- | --- |
| A | 300 Mbit/s | `--client-count 16 --load-client-count 8 -- --small-thresholds` |
| B | No limit; MinIO has two of the cores | The same |
| C | 300 Mbit/s | `--client-count 8 --load-client-count 8 --initial-row-count 30000 -- --index-cache-limit 4MiB` |

## `exact` on a saturated store

Each `exact` search kept 64 files in flight. The only limit for a node was the bytes of their buffers, and the check's files
have a few KB. Up to 32 such searches on each of three nodes can put thousands of requests in front of every probe. A status
call is one round trip, but a commit, a pinned search or a cold search is a chain of them, so those were far slower. Admission
saw nothing: the queue was in the link and in MinIO, and the foreground half of the buffers was free.

| Setup A, seed 1 | Calls over 3 s | Slowest | Median status call | Median and slowest `exact` |
| --- | --- | --- | --- | --- |
| Start commit, with MinIO on cores that compilers also used; a node never got ready again | 595 | 20 s | 0.22 s | 1.4 s, 19 s |
| One pass for all searches of a table; a compiler disturbed the run's last third | 44 | 7.9 s | 0.12 s | 1.2 s, 13 s |
| Also paced (chosen) | 0 | 2.97 s | 0.04 s | 0.6 s, 10 s |

The first row overstates the gain. The clean comparison is setup B, seed 2: 60 calls over 3 s and up to 6.6 s on the start commit, and none
over 1.7 s with the paced pass.

Sharing alone does not empty the queue: there is always some `exact` search, so the pass never ends, and 64 reads for each table and
node still fill the link. Pacing alone was not run. It would divide a small limit among 32 searches that read the same files.

| Way to share | Outcome |
| --- | --- |
| A cache of data files, with searches that start at a common position | Not built: it helps only while the table or the searches' spread fits in memory, and each search still decodes every file |
| Batches: searches that arrive during a pass wait for the next | Not built: up to two passes of latency |
| A cursor that wraps around the file ids | Not built: it can follow a fast ingest and never wrap |
| One queue of files for each table, which later searches join (chosen) | A circular scan with no cursor. It also serves the files that one owner streams, which are no range |

The pacer of shard loads became the congestion control of these passes too. Its floor is 4 reads, so that `exact` ends on a store that
others saturate. Its threshold is 20 ms in place of 40, so the passes yield to loads and rebuilds. Neither value was varied.

The run with sharing alone showed two more causes. Their own gains were measured only in simulated time.

- A `rescore` claimed all its rows in the cache first and inserted them last, so a search that shared one row with a `k` of 1,000
  waited for all of them. Rows are now claimed for one file, once its read can start.
- A sample read the records of 1,000 random files four at a time, each possibly from another chunk. It now reads 32.

## Nodes with 4 MiB

**Wrong guess:** that searches waited behind the data file reads of `rescore` and `columns`. They can, and the two changes for that
are kept with their tests. But the slow searches had neither option. Counters for each caller of the read buffers, and then for each
kind of object, showed the cause. The budget for overlays was used up, so each probed cluster read its blocks of every delta. A block
of 32 KiB holds all clusters of a small delta, and there were 19 clusters and about 10 deltas. One node read 865 MiB of deltas and 29 MiB of base runs,
even with the blocks in its section cache. With `--small-thresholds`, whose blocks have 2 KiB, the start commit passed.

| Setup C, seed 3; each row adds to the one above | Searches over 3 s | Slowest |
| --- | --- | --- |
| Start commit | 16 | 7.8 s |
| The shared pass and the two fixes after it; searches take turns for the buffers; `columns` reserves nothing for the vectors | 47 | 11.4 s |
| At least 4 MiB of read buffers, in place of 256 KiB | 69 | 13.8 s |
| Clusters share the reads of blocks through the section cache; delta directories are read outside the shard's lock | 2 | 3.2 s |
| No directory is read for an overlay that cannot fit | 52 | 11.6 s |
| Blocks stay in the disk cache (chosen) | 0 | 2.3 s |

The runs vary much: a seed fixes the faults, but not whether the overlays fit when a peer fails. So the run with 2 was luck, and the
step after it is no regression; in simulated time it cuts a cold search from 12 round trips to 8. Larger buffers only moved the queue
from the buffers to the link. From the third row on, the runs also have changes to the fan-out and the calibration.

## The bulk backlog

A delay cannot refuse these searches in time: the first sign of a scan of seconds comes after thousands were admitted. But its work is
known in advance, so a node admits up to 2^33 vector components for each thread, about a second at the [measured rates](exact-scan.md#measurements).

| 12M x 64, 20 searches a second, 2 query cores | Answered in 5 s | Refused | Neither | Covered after |
| --- | --- | --- | --- | --- |
| Start commit | 364 | 170 | 320 | 44 s |
| A shared pass and admission by work | 359 | 837 | 276 | 76 s |
| Also quantized from 3 queries in place of 32, and at background priority (chosen) | 553 | 335 | 0 | 46 s |

**Wrong guess:** that sharing the reads and the decoding would be enough. In a profile over half of the time went to the `f64` distances of
about 22 queries, just below the estimated threshold for quantizing. The value 3 is an estimate from that profile. The second row's
coverage was probably late because the pass left the load and the calibration a tenth of the CPU; the two changes of the last row were not run apart.

## A write that loses to two committers

The slowest calls of setups A and B are now writes that were sent just as the committer's incoming calls were cut. One took 3.22 s. Its sender
waited 1 s and then committed directly, against both the cut committer, which still served its own clients, and its successor. The history shows
that the sender's later writes took 0.2 s through the successor. A write is now also forwarded to the successor, beside its direct commit.

## Result

| Setup | Seed | Faults lasted | Slowest call |
| --- | --- | --- | --- |
| A | 1; 7 | 56 s; 292 s | 2.0 s; 2.0 s |
| B | 2 | 44 s | **3.22 s, one call** |
| C | 3; 4; 5 | About 1 minute each | 2.3 s; 2.3 s; 1.9 s |
| A, with forwarding to the successor | 6 | About 1 minute | 2.5 s |
| B, with forwarding to the successor | 2 | About 1 minute | 2.8 s |

No other rule was violated. The margin of setup B is thin: its slowest calls are still writes during that fault, and what they wait for was not examined.

## Not done

- `exact` is never refused for its work. It shares its reads and runs at background priority, but counts towards a node's searches in flight.
- Searches share a pass only within 16,384 files. On a larger table, those that are in different ranges read apart.
- A pass could stream the file indexes, which are smaller and already quantized, and rescore the few candidates.
- A backlog that several owners stream was not measured.
