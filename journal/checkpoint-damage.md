# A damaged checkpoint

## Problem

The corruption check showed that one damaged checkpoint root made a table answer `data_loss` on every cold node, although
log entries are never deleted. A node that was running healed the table with its next checkpoint, so the case that
stayed broken was a restart of all nodes. A checkpoint that fails while it is written was never a problem: it is
committed only after all its objects are stored.

## Options

| Option | Result |
| --- | --- |
| Replay from the parent checkpoint, and make GC keep the parent | Built first. Any one root is then replaceable. But each GC round replays one more checkpoint interval, the parent stays for two intervals, which the simulator's garbage check reported, and it protects nothing but roots. Dropped. |
| Replay from the parent if it still exists, otherwise from the table's creation | Chosen. It costs nothing until there is damage. It fails if GC has deleted a side object of the replayed part. |
| Two copies of each root | Not built. It doubles the largest write of a checkpoint, for a failure that the store's own redundancy should cover. |
| Restore a file chunk by replaying the state that it was written from | Built first. It needs every side object since the creation, and restored 9 of 28 objects in its test, because checkpoint changes were side objects there. |
| Restore a file chunk from the entries that added the paths of its path table | Chosen. It reads the log backwards until it has all 4,096 files, and skips side objects that are gone. |

An absent root is usually no damage: GC deletes it when its snapshots expire. So only the head's root counts as lost.
Otherwise each paused node would replay the whole log when it wakes.

Key chunks and deletion vectors are not restored. A key chunk merges all earlier ones, and deletion vectors come from
the index builds, not from the log.

## The parent is kept

A damaged root could not be replaced once GC had deleted its parent and a side object, and the simulator's test of damaged objects
passed or failed with the timing of GC. Starting GC's own replay at the parent would double its reads, and a second copy of each root
would leave the replay nearly untested. The state lists the parent's root and the side objects since then instead, so GC keeps them and
`verify` checks them.

## Tombstone chunks

A checkpoint reuses its parent's tombstone chunks. It confirms that all of them exist, and reads the one that has gone longest without a
check. From a lost or damaged chunk on, it writes them again from the node's memory. `verify` reads them all, and commits such checkpoints at once.
