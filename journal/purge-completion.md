# The completion of a purge

## The problem

A purge swept once, committed `RecordSweep`, and then waited for the [cache leases](cache-leases.md). Independent testers (models) left erased values behind `done` in four ways: an upload that ended after the sweep,
a deletion that a power failure undid, a removal that the cache disk refused, and queries that a resumed node stored again. In each, `done` was concluded from a step that had been tried, and not from its result.

## The protocol

1. GC sweeps and commits `RecordSweep`, as before. The fence is then past everything that can hold an erased row.
2. Each node installs a filter for those paths in its `LimitedStore`, drops its open multipart uploads to them, and waits for the requests in flight and for the blocking jobs of cancelled ones.
3. It evicts, repeats the cache's failed removals, syncs the cache's directory, and acknowledges.
4. A node that finds all acknowledgments lists the whole table again, removes unlocked staging files, calls `Store::sync_all`, and commits `CompletePurge`.
5. A node that finds a purge done without its acknowledgment, or that has lost its lease since the last one, runs steps 2 and 3 and that sweep by itself.

## Options for ending a node's writes

These were compared by reasoning, and only the last was built.

| Option | Result |
| --- | --- |
| Only a second sweep | An update keeps staging its batches under its old snapshot after its node has acknowledged. |
| Wait for the calls that began before the purge | Each kind of work needs its own hook, and a slow client or a long update would hold the purge. |
| Fail the writes to fenced paths | Each staging site would need the retry that today follows only a `Fenced` commit. |
| Discard those writes, and report success | Chosen. GC may delete such an object at any moment, so all callers handle its absence already, and no commit can add it. |

The repair of a file index writes a committed path below the fence, so it uses `Store::restore`, which bypasses the filter. Catalog objects are repaired in place too, and hold only ids, so the filter
leaves them out. A backup's destination has its own `LimitedStore`.

## Who sweeps

All nodes see the last acknowledgment at about the same time, and a listing of the whole table on each would be wasteful. The members are ranked, index nodes first, and each waits 10 s for each predecessor.
Leaving the sweep to GC's schedule was rejected: a round can be a tenth of the retention away. Standalone nodes do not know of each other, so each sweeps.

## One sync

The tester proposed a sync before each `RecordSweep`. On a directory that is a `syncfs`, which waits for all dirty data of the file system, in every round that removes a file. The last sweep lists
all buckets, so it also finds what a power failure has brought back, and one sync after it suffices. Outside a purge, such a file is only garbage, which a round finds when it picks its bucket.

## Cost

A purge lists the table twice, and on a directory waits for one `syncfs`. Each put registers its path under a mutex. If the preferred node cannot sweep, the purge takes 10 s longer for each
such node. On a file system without locks between machines, the removal of staging files can fail another machine's write with 503. None of this was timed.

## The check

`no_stored_or_cached_byte_holds_an_erased_marker_after_a_purge` gives each row a random string and a random vector. Three writers append, defer, upsert, update, delete, search by id and back up through two nodes with disk caches,
while 2% of the puts and deletions fail, fail after their effect, or are held for longer than the retention. After each `done` it searches all objects, all cache files and the next backup. It kills no node:
the simulator's `require_erasure` covers that, but only for a purge after all writes.

## What remains

- [A put that the store applies after `done`](bugs/purge/delayed-put-stores-purged-row.md).
- [The caches of a node that is paused past its lease](bugs/purge/paused-node-keeps-cache-after-purge.md).
- [A fragment on one of MinIO's drives](bugs/s3-servers/object-on-one-minio-drive-survives-purge.md).

Encryption with a key that a purge destroys would end the first and the last.
