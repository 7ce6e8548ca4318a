# The catalog: a log of changes, against Iceberg, Delta and Lance

## Problem

The table gets a commit a second, with bursts of 100, and grows to tens of millions of files. A
40-minute rebuild must publish among those commits. Every query must see every earlier commit. The
store offers put-if-absent, which takes 40 ms, and nothing else.

## Options

The facts about other systems come from their specifications and issue trackers. None was run here.

| | Iceberg | Delta Lake | Lance | vlake |
| --- | --- | --- | --- | --- |
| Commit point | Compare-and-swap in a catalog service | Put-if-absent of the next log entry | Put-if-absent of the next manifest | As Delta |
| Written by a commit | Metadata with the snapshot list, and a manifest list | The change | All fragments: 82 MiB at a million | The change |
| Checkpoint | | The whole file list, in sidecars | | Only the new chunks |
| Old versions | Deleted | Deleted | Deleted | Entries are never deleted |
| Uncommitted files are safe from GC | By age | By age | By age | By a fence in the log |

A catalog service would be a second stateful system. A manifest for each commit makes a retry cost as
much as the table is large, which is how maintenance commits starve. So vlake has a log, like Delta, and
differs from it where those systems' bug reports cluster:

- **Deleting log entries** lets a paused writer create a deleted version again, and makes "N+1 is absent"
  meaningless. Keeping them costs one small object a commit, beside a data file that stays anyway.
- **GC by age** deletes the files of a writer that is slower than the age limit, and its commit then
  succeeds. With the fence, that commit fails and the writer starts again.
- **An index that conflicts with deletes** never publishes under continuous deletes. Here a delete is a
  blind write of ids, coverage is one prefix of file ids, and neither can conflict with the other.

## Decisions made while building it

**One key instead of three mechanisms.** The first design had a commit id in each entry (for ambiguous
puts), an operation id kept until the fence (for forwarding), a search of the log by fenced writers, and
idempotency keys. They all answer "was this applied?". Now each command has one key, and a put with an
unknown outcome is resolved by planning the batch again. `apply` stays pure because a submission names
the snapshot up to which its sender has searched for that key.

**Keys are outside the state.** A day at 100 commits a second is 8.6 million keys, about 400 MB on every
node and in every checkpoint. Registered paths have the same problem, forever. Both went into one merge
tree that only submitters read, so the lookups of different writers run in parallel and the committer's
serial path has no read. The price is up to one GET for each run, which a write with a random key skips.
Bloom filters would save those reads at 10 bits a key on every ingest node. They are not built.

**A build pins no snapshot.** Pinning the base either holds `oldest_snapshot` back for 40 minutes, which
breaks the expiry promise, or needs a second kind of reachability. But files are immutable and deletes
only grow, so a task can read any later snapshot. The trap: a task takes deletion vectors from one
snapshot and tombstones from a later one, and a tombstone retires in between. So none retires while a
build is registered. That costs little, because the publication retires all that were eligible.

**The fence reads paths.** With a `seen_snapshot` field in the operation, a caller that stages under one
snapshot and commits with a newer one passes the fence silently. `apply` parses the snapshot out of each
added path instead, which is the same number that GC goes by.

**A drop resets everything.** Each table of a name has its own directories, and its files go by time
alone, because nothing can read or commit to it. With one `oldest_snapshot` across drops, an old table's
24 hours would have held back a new table's 60 seconds.

## What the tests found

The model test (`tests/catalog/model.rs`) failed on its fifth seed. A checkpoint left out the file indexes
below its watermark when it wrote a chunk, to save space. GC then found those objects in no chunk, took
them for orphans, and deleted them while an older retained snapshot still referenced them. The named
tests had all passed: it takes a checkpoint between a file's coverage and the expiry of the snapshot
before it.

The history check on real processes found two more. A write whose response was lost could commit just before its
table was dropped, and then report 404, which promises that nothing was applied. Replacing the search of the log by
the key index had missed that the index goes with the table, so that one case searches the log again. And a key
lookup on a snapshot that expired meanwhile reported data loss instead of starting again on the head.

## Keys of dropped tables, and when a checkpoint is written

A client's key that the table lacks is also looked up in the tables of that
name that were dropped in that time: in their last states or, once GC has deleted those, in their log entries.

The node that wins an entry starts a checkpoint after 256 entries, or earlier if 16,384 files or 32,768
keys have accumulated.

Each run of the key index has over 8 times the records of the next. Once 16 deletion vector objects have accumulated, a checkpoint writes one for each affected file chunk.
