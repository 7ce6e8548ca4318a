# Format version 5: one entry, and a wait that survives an outage

## The problem

Version 4 is released, and several fixes add fields, operations and rules of `apply`. A node of version 4 refuses an unknown field, but it would replay
an entry under a changed rule without noticing, and messages between nodes are positional. So the two releases must not share a table's log or a cluster.

## The upgrade of a table

| Option | Result |
| --- | --- |
| The `Upgrade` of version 4, which rewrites the catalog's objects | Not needed: tagged objects of version 4 decode as the current types. It would read and write the whole file list. Not built |
| No entry: the first commit of a new node has version 5 | Background work would commit beside old nodes, unless every commit checked for them. Not built |
| **One `RaiseFormatVersion` entry, before which the table is read-only on new nodes** | One put. `is_writable` already guards every writer |

The envelope of each entry and catalog object has version 5, so a node of version 4 answers 500 and repairs nothing. A rule that has changed asks `is_entry_before(5)`.
`Snapshot::needs_upgrade` had two meanings: that the table is read-only, and that its columns are unverified. The second is now `needs_catalog_rewrite`.

`verify` restores a file chunk only if its records encode to the checksums of the path table. [Version 4 noted](format-4.md#limits) that a new field would end that.
`legacy/format_v4.rs` freezes the record, and drops later fields when it encodes one. Its first form reused the type set of version 3, which has one byte where version 4 has two.
The fixture has no column with such a set, so only a review found that.

Active tables are upgraded in the background from a second list, `_active/_upgrade-5`. The first list decides which tables without an activation get one, so it cannot be
extended: a copy that arrived after it would become writable. Opening all tables at each start, in place of a list, would cost a Python process a request for each table, forever.

## Finding the nodes of version 4

| Node | Trace | How a listing or a read tells its release |
| --- | --- | --- |
| Member | Heartbeat, every 5 s | The payload has two bytes now, and had one |
| Standalone | Only its cache lease, every 60 s | A new lease has a byte after its value |

My first guess was that standalone nodes still wrote `_cluster/standalone`. Version 4 removed that, so a check of heartbeats alone would have upgraded tables under every running
Python process. A lease cannot get a new field or version, because running old nodes take an unreadable lease for one that has acknowledged no purge for a day.
They ignore bytes after the value. A lease whose address has a heartbeat is not read, so a check takes one listing, and one read for each standalone node.

`cluster.identify` has a new version, so the releases form two clusters, as in the last upgrade. Both search the store's tables. On a sharded table each reads the other's shards from the store.

## When a trace has expired

An age of 20 s [proved nothing after an outage](bugs/upgrade/outage-upgrades-tables-under-old-nodes.md).

| Option | Result |
| --- | --- |
| Count the age only while this node's own heartbeats succeed | A standalone node has none, and a node that starts just after the outage has seen no failure |
| Connect to the old node's address | A refusal proves its end at once. But a standalone node has no address that others know, and no answer proves nothing. Not built |
| **Watch the store for 15 s, and record the result in it** | One rule for all traces. `earlier-nodes-expired` saves later nodes and calls the wait |

15 s is what an old node needs after an outage: the timeout of its last request, its interval, and the next request, 5 s each.

To a node that has just started, an old node that was killed an hour ago and one that has waited an hour for the store look the same. So that node waits 15 s once, and
its writes get 503 meanwhile. A node that stops cleanly deletes its traces, and causes no wait.

## Fixtures

`format-4` came from a commit before the release. `format-4-6ef9239c` has the same tables, written by the released binary.

`merged-partitions` has a table with `tenant=1234` and `tenant=01234`: registered by 081f52b, the same after its upgrade by 6ef9239c, and ingested by 081f52b.

## Test with the released binaries

`benchmarks/check_upgrade.py --rows 20000` ran from 6ef9239c (twice), c75ed3f, 081f52b and 9d0efc9 to a development build, with searches and writes throughout. No search failed, every answer was right,
and the phases with both releases and after them had a recall of at least 0.991. Afterwards each old release refused the table, and named format version 5.
