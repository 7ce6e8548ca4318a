# Backups, sources and standalone nodes

**Partly superseded.** A backup is now read-only until it is [activated](activation.md), and a large Python write is a [load](loads.md).

## Backup

The recipe of 0.1.0 was a shell loop that had to copy objects in the right order and outrun garbage collection.

| Option | Result |
| --- | --- |
| Copy the newest snapshot's objects, and close the copy with a checkpoint or an entry of its own | The copy's log then differs from the table's, so a second backup cannot extend it. |
| Copy the objects of all retained snapshots, and then the log up to the newest | Chosen. The copy is a prefix of the same log. It needs no format of its own, a node opens it as any store, and the next backup only adds to it. |

The node copies, and not the command, because the command has neither the store's credentials nor its directory. A write token
can therefore make a node write wherever it may, and for that reason a backup replaces only what an earlier backup of the table has written.

The first design trusted names and sizes, wrote the log in ascending order, and started again whenever garbage collection deleted an object under it.
Independent testers (models) found nine bugs in it, so it was designed again. Each part has its file:

| Part | File |
| --- | --- |
| The new entries are added atomically | [journal/bugs/backup/interrupted-backup-destroys-earlier-backup.md](bugs/backup/interrupted-backup-destroys-earlier-backup.md) |
| Every object is read against its checksums | [journal/bugs/backup/backup-copies-damaged-file-and-keeps-it.md](bugs/backup/backup-copies-damaged-file-and-keeps-it.md) |
| The copy expires the snapshots that it cannot have | [journal/bugs/backup/backup-fails-after-documented-repair.md](bugs/backup/backup-fails-after-documented-repair.md) |
| A lease holds garbage collection | [journal/bugs/backup/backup-of-busy-table-never-ends.md](bugs/backup/backup-of-busy-table-never-ends.md) |

## Sources

Files could only be registered inside the store, which also holds the cluster's secret. Accepting any URL in a request would
let a token read whatever the node can. The operator therefore lists read-only locations with `--source`, and the catalog stores
such a file's whole URL, so the order and the number of sources may change.

## Standalone nodes

Python's `connect` on a store started an ordinary node. On a production bucket, a laptop thus joined the cluster, was
assigned shards, and took them away when it slept. The node that `connect` starts now writes no heartbeat. Commits need no
membership, because the log orders them. It indexes only while the store has no cluster, so a notebook alone still gets an index.

## Splitting an append in Python

Rows above one request's limit are sent in several commits. A bad row in the last part would leave the earlier ones committed,
so all parts are first validated with `dry_run`. That uploads the rows twice. Validation in the client would avoid it, but would be a
second implementation of every check.
