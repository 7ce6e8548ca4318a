# Format version 4: tagged fields and one upgrade

## The problem

Catalog objects were postcard, which is positional. Every new field was a format change: 18 fields read a task-local version to decide whether
they had bytes, and a reordered field would have decoded wrongly. Several changes that need new fields and operations were about to be built at once.
Tables from before version 3 also had objects without a path hash, and attribute types of unknown origin, and both caused wrong answers.

## The encoding

| Option | For | Against |
| --- | --- | --- |
| Postcard, with a version for each change | Smallest and fastest | The problem above |
| Protocol Buffers (`prost`), which a design review suggested | Small tags | A second set of about 55 types, with conversions in both directions. `prost` drops unknown fields silently. Not built |
| MessagePack with structs as arrays | Nearly as small as postcard | A reordered field still decodes wrongly. Not built |
| **MessagePack with names** (`rmp-serde`) | A new field is one `#[serde(default)]` | Larger and slower |

CBOR was not measured. `serde_ignored` reports unknown fields for every type, so no type can forget to refuse them.

The figures are the best of 40 repeats on one core, in the test profile, on a machine that was busy with builds. Two runs differed by up to 30%. A file record has a layout of
300 bytes and a file index.

| Object | Postcard, bytes | Tagged, bytes | Postcard, decode in ms | Tagged, decode in ms |
| --- | --- | --- | --- | --- |
| Log entry with one append | 542 | 885 | 0.0005 | 0.0023 |
| File chunk, 4,096 records | 428 a record | 592 a record | 1.4 | 6.0 |
| Key chunk, 4,096 receipts, with names | 34.5 a record | 114 a record | 0.34 | 3.4 |
| **The same, packed** | 34.5 a record | 33.5 a record | 0.34 | 1.0 |
| 262,144 ids, with names | 6 an id | 12 an id | 5.8 | 8.7 |
| **The same, packed** | 6 an id | 6 an id | 5.7 | 5.4 |

The packed key chunk's time includes a full sort of the test's random keys, whereas stored keys are sorted already.

- At 100 commits a second, the log grows by 34 kB/s more. The records of 10 million files take 5.9 GB in place of 4.3 GB. A search reads path tables, whose
  compressed paths have not changed, and blocks of 32 records. So file records keep their names: they are the type that gains fields most often.
- The check for unknown fields is 40 to 50% of a file chunk's decode time, because it copies each name. `deny_unknown_fields` would be free, but each new type would have to remember it.
- Messages between nodes stay postcard. That rules out `skip_serializing_if`, so absent fields are stored too, and a reader refuses an object with a new field even if it has its default.

## Old versions

Conversions that are written by hand would make each new field an edit of `legacy/`. Instead a frozen value is serialized with names and
deserialized as the current type, so one default serves old objects of version 4 and those of versions 1 to 3. It is slow, until the upgrade: 10 ms for a file chunk, and 6.9 ms for a key chunk.
The compiler does not check such a conversion, so a test generates every variant of the frozen types and converts it.

The commit rules still ask `is_entry_before(3)` in several places. The upgrade cannot remove that: the snapshots before it and old backups are replayed,
and must get the state that their writers derived.

## The upgrade

| Option | Result |
| --- | --- |
| Rewrite each object under its own path | A repeated backup would keep the old copy under that path, and no reader could tell that a path must have a hash now. Not built |
| **A checkpoint that reuses nothing, and one log entry** | Atomic, idempotent and safe to race, like any checkpoint |

A reader must refuse an object without a hash in an upgraded table, but it reads a root before it knows the table's state. So the name says it: `.v4.deletions`.

An attribute of a table from before version 3 becomes inferred, unless the creating entry declared its type. A study proposed to mark all of them and to keep the rule as it was.
Then a table that has `month=06` in such an attribute would have refused every write, deletes too. It now refuses only registrations, until the type is declared.

## What failed

- The plan was to delete the comparison of old objects with their references. It stays in `legacy/`: backups are never upgraded, and without it a search of one would again
  return deleted rows from a foreign object. It also keeps the upgrade from giving such an object a valid hash.
- Cache weights and the threshold for side objects first used the tagged size. Names take no memory, and three tests noticed the evictions and the extra side objects. Both use the postcard size.
- `serde_ignored` fails on a map whose keys are arrays, as those of `recent_keys` were. No stored root has such a record, so only the generated values found it. A key is now a 128-bit integer.
- `ingest` converts partitions by the table's status, which it reads before its first write causes the upgrade. So it still merged `07` and `7`. The status
  now lists the attributes that the upgrade will mark.
- The simulator searched an entry's bytes for the hash of a key, so its check of repeated commits found almost no key, and passed. Its only failure was first blamed on timing. It now decodes entries.
- The fixture `format-3` came from a commit before the release c75ed3f, so `format-3-c75ed3f` was added.

## Limits

`verify` restores a file chunk from the log. A registered path or a released write can be in the log twice, so such records must encode to the checksums in the chunk's path table.
That fails once a release has added a field to the record, or has removed one that was set, as `load_snapshot` was. `verify` then reports the damage, and restores nothing wrong.

## What the upgrade does, and the state of earlier versions

Versions 1 to 3 are decoded into the frozen types of `legacy/`, and converted to the current types by field name. An entry records the
version of its rules, so its replay leads to the state that its writer derived.

In versions 1 and 2, only a comparison with what its reference records ties an object to its path, which does not detect every foreign object. Markers and key pointers still have version 1.

1. The node reads every file chunk, key chunk and deletion vector object of the head, and writes it to a new path in version 4. It also
   writes the path tables, the tombstone chunks and a root. It restores a damaged file chunk from the log, and stops at any other damage.
   With `activate --force`, it keeps the reference to a damaged object instead, and the key runs up to the last damaged one.
2. It commits the entry, which installs all these objects as a checkpoint. If the table is from before version 3, the entry also marks each
   attribute's type as inferred, unless the table's creation declared it.

A node that dies before step 2 leaves only unreachable objects. If several nodes upgrade a table at once, one of them commits. The old
objects are deleted when the snapshots that need them have expired.

`RecordColumns` adds the columns of files of version 1 to the table's set. For files from before the upgrade, `VerifyColumns` adds which attributes they have with only nulls, and which columns have extension types.

- Entries before version 3 set none of `last_write_snapshot`, `last_detach_snapshot` and `retired_tombstone_file_id_end`.
- The fields `load_snapshot` and `load_fence_snapshot` of version 3 are ignored.
- A purge that was swept before version 4 is complete without `CompletePurge`. Versions 1 and 2 keep only the latest purge.

An upgrade sets `unrecorded_file_id_end` for a table that has had a source, and the next sync clears it: all skipped rows of the files below it count as deleted.
For a table with skipped rows, it searches the entries before format version 3 for a detachment, and assumes one if there are 10,000 or more, or if one is damaged.

## What the fixtures hold

`format-1` has three tables, with two generations, deltas, an uncovered file, tombstones, deletion vectors, checkpoints and a projecting model. Those of versions 2 and 3 have three tables, with a pending write, an unfinished purge and a Delta source, and a backup. The tests verify, search, rebuild and append to copies of them. `python/tests/fixtures/keyed-writes` holds a keyed write of each release.

`format-4` has those three tables, an alias, and three more. A test requires each extension of the catalog's and the index's objects in it.

| Table | Holds |
| --- | --- |
| `changed`, also in the backup | Updates by id and by filter and deletes by filter, in base runs, in deltas and uncovered; a list of integers; a finished, an open and an aborted load; a completed purge; a query class |
| `clustered` | Five shards and a cell map, which needs 16 clusters, and so 8,000 rows with `--small-thresholds` |
| `media` | A table of c75ed3f after its `Upgrade` entry |

`changed` has 24 dimensions, because 1,000 uniform queries of 8 dimensions gave no class. The fixture has no Iceberg source, whose paths are absolute, no pending update, and no post or lock of a running writer.
