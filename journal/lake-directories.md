# Files from a data lake

**Partly superseded.** [A later entry](file-identity.md) decides whether a file outside a lake table's directory belongs to one.

## Problem

Real directories are not plain lists of Parquet files. A Delta table keeps its deleted rows in old files, which 0.1.0 registered
and returned. Hive partitions keep a column in the path, which came back as null. An embedding job leaves null vectors where it
failed, and one of them refused a file that its owner could not rewrite.

## Table formats

Registering the files of a Delta, Iceberg or Hudi table would import one version at best, which the next compaction of that table breaks
by deleting its files. So such files are refused, and [`vlake sync`](lake-sync.md) follows the first two formats. The node probes each ancestor directory of the registered paths, which also catches a
subdirectory or a single listed file. It cannot see a table whose root is above the store or the source.

## Partition types

A path has no types. Deciding for each value would make `month=06` a string and `month=10` a number in one response. The table's
column set therefore records whether any value of a partition column is not a plain integer, and then all are strings.

## Null vectors

| Option | Result |
| --- | --- |
| Rewrite the file without those rows | A registered file would be copied, which registration exists to avoid. |
| Commit the rows as deleted | Every reader of vectors would need the definition levels again, and a deletion for each row would have to be carried until a rebuild. |
| Number only the rows that have a vector | Chosen. The layout holds the skipped positions. Indexes, deletion vectors and scans see a file without gaps, and only ids, `columns` and the API convert a row number to a position. |

Skipping is an explicit option, because a column that is null by mistake would otherwise load as a smaller table without an error.

## Listing

`add-files` listed the whole prefix again for each page of 100,000 files. The store now lists from an offset, and 200,001 files
take 200 to 260 requests of 1,000 keys.
