# Following Delta and Iceberg tables

## Problem

`add-files` on a Delta table of 39,999 live rows gave 89,998 rows after one delete and one compaction, and every rebuild failed after a
vacuum. Refusing such directories stopped the wrong answers, but left a lake's main tables unusable.

## Where a sync runs

| Option | Result |
| --- | --- |
| The command reads the source, and posts files and positions | It has neither the store's directory nor its credentials, and Python would need a second implementation. |
| A node follows each source by itself | The source and the catalog's credentials would become cluster state, with a leader and a place for errors. |
| A node syncs when it is called, and the client repeats the call | Chosen. The commit is a compare-and-set on the source's version, so any number of clients and nodes may race. |

A REST catalog is the exception: the client asks it, so that no request can make a node call a URL. Two clients can then deliver its
answers out of order, which would bring a deleted row back for a second. A table is therefore [bound to its source](source-binding.md), and only moves forward in it.

The newest `NNNNN-UUID.metadata.json` of a directory may belong to a failed commit, so such a directory is refused and not guessed at.

## The libraries

`delta_kernel` replays the log and decodes deletion vectors. Its default engine was two releases behind, reaches storage past the node's
limiter and sources, and fetches presigned URLs that a log names. The kernel's three I/O traits take 245 lines over our own store. Of
`iceberg`, only the metadata types are used: its scan plans every file for each snapshot, and its decoder of deletion vectors is private.

The two bring about 100 crates, among them a second Arrow and Parquet, and the stripped binary grew from 59 to 80 MB (with other work of
the same day). On a loaded machine the new crates took 11 minutes of compile time in the test profile, about half of it for optimized
procedural macros, which are now built unoptimized too.

The `iceberg` crate was later removed. A sync used only its metadata types, which `iceberg/schema.rs` and `iceberg/table_metadata.rs` now
declare from the specification; `apache-avro` still decodes the manifests. The workspace's normal and build dependencies fell from 468 crates to 390
(`cargo tree --workspace -e normal,build`). The new types read only what a sync needs, so a snapshot needs no summary, and a column of an unknown
type no longer fails the whole file. They hash a schema as the crate serialized it, so that an upgrade does not make the next sync read every footer.

## Writes to a following table

A delete in vlake would have to survive the source's compactions. That needs the ids of the deleted rows in files that may be vacuumed,
and Delta's update, a deleted position plus a new row with the same id, would look like such a delete. So a following table refuses other
writes, and a sync carries nothing over.

## Reading only what changed

A full listing of each version would grow with the table. Delta's incremental scan and the difference of two sets of manifests do not:

| Files in the source | One new file | With S3 latency | No new version, with S3 latency |
| --- | --- | --- | --- |
| 1,000 | 0.04 to 0.11 s | 0.45 to 0.55 s | 0.06 s |
| 120,000 | 0.20 to 0.25 s | 0.49 to 0.73 s | 0.05 s |

Those are Delta tables on a loaded machine, three calls each. The first sync of the 120,000 files took 49 s. A change of Iceberg's delete
files still lists everything, because a delete can apply to a file of any manifest.

## Compaction under searches

`benchmarks/sync_compaction.py` found four causes of slower searches. Each needed another size to show.

| Finding | Change |
| --- | --- |
| After a compaction of the whole table, searches scanned twice the rows, and the p99 rose from 9 to 13 ms. The rebuild had indexed the old files and the new. | A build [skips the files](file-removal.md) that a pending write removes. |
| That rebuild missed the recall target at every precision, and ran three times. Sampled searches knew their neighbors in the old files, and found the same rows in the new ones, so each counted twice. | Calibration forgets the skipped files. |
| While 300,000 compacted rows were synced, the p99 was 26, 66 and 82 ms in three runs. The query node loaded their delta at the priority of searches. | A delta of pending rows is loaded in the background: 3.0, 3.2 and 5.5 ms. |
| 120,000 compacted rows were within the budget of the exact scan, so they became visible before their delta. The p99 of the worst 2 s was 108, 170 and 78 ms. | A write that removes files is queued like a load: 2.5, 8.5 and 3.5 ms, in alternating runs. |

## Wrong guesses

| Guess | What happened |
| --- | --- |
| The missed recall came from the benchmark's data | It recurred on the project's own generator, and only with searches running. |
| A compaction raises the search effort, since searches scanned up to 2.8 times the rows afterwards | A plain rebuild did the same (effort 0.7 to 1.9), and the compaction after it went back to 0.7. The effort varies with the few sampled queries that are far from the rows. |
| Pinning the nodes to their own cores would end the spike of the delta | It stayed. |
| The limit of 100,000 paths suits a sync too | A weekly compaction of 30,000 files a day exceeds it, and the table could never pass that version. |
| A path and a size identify a file | A table that is created again can reuse both. The source's id is now part of the recorded version. |

## Searches during a compaction of the source

A sync of one new Delta file takes about 0.5 s with S3's latency, for a source of 1,000 files or of 120,000.

A compaction of the source barely affects searches. The table, measured at commit `081f52b` or earlier, shows the p99 latency of the worst 2 s of each phase, in ms, for
3 million rows of 64 dimensions in 1,000 files and 600 searches a second. The query node had 3 cores of an AMD EPYC machine, the index
node 2, and the store was a tmpfs. No search failed, and the recall of 100 answers from each phase was 0.957 to 0.991.

| Phase | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Before | 4.4 | 4.2 | 3.8 |
| The sync of a compacted tenth (about 1 s) | 6.0 | 7.4 | 3.8 |
| After it | 5.5 | 4.4 | 4.3 |
| The sync of the other compacted files, with a rebuild (15 s) | 7.8 | 8.7 | 9.0 |
| After it | 4.2 | 4.7 | 4.0 |

The data was synthetic embeddings of the kind that `vlake-bench generate` writes.

```text
benchmarks/sync_compaction.py target/release/vlake --data data --rate 600 --seconds 10
```

## The first sync after an upgrade

A table that an earlier release has synced is bound to the source of its last sync. If that release was before format version 3, the next
sync lists and registers all files again, because it did not record their identities. Files whose null vectors were skipped need no
`--skip-null-vectors` for this. Format version 3 recorded no Iceberg sequence number, so the first sync after it must find the synced
metadata file among the ancestors of the new one. Format version 2 recorded no metadata file, so the first sync after it needs a higher
sequence number, or must find a file with the synced snapshot that is not later than the new one. Until the first sync, a [purge](../docs/erasure.md) counts all rows with a null vector as deleted, because no
earlier release recorded which of them the source has deleted.

## What a sync records about columns

The catalog only compares the `fingerprint` of a source's version. Its second line, if any, has the JSON types of the columns that contain a struct, and its third those of the others.

A sync that replaces all files lists the new files' partition columns in `replaced_columns`, and the columns that were recorded with
another type. Every sync lists the inferred float attributes whose width differs from the source's, and the other `double` columns whose files all have 32 bits. When it takes effect, they overwrite those of
the table's set, and a float attribute takes the width of its column under the same id. Entries before format version 4 only narrow it.
