# The id index

## Problem

`get` and the search by id need the rows of an id without a scan. An id is not unique, has no order within a file, and may be in a row
that the vector index does not cover yet. A lookup must also be right on every retained snapshot.

## Options

None of the rejected options was built.

| Option | Result |
| --- | --- |
| The least and greatest id of each file | It only helps ascending ids. With UUIDs or hashes every file qualifies. |
| A Bloom filter for each file | A lookup tests the filter of every file, and a table may have millions. |
| Id postings in the shards of the vector index | An id does not tell its shard, so each lookup asks all of them. Each rebuild would write the postings again, though no position has changed. |
| Sorted runs of (key, file, row) beside the vector index | Chosen. They depend on no generation, and any node reads them through its block cache. |

## Design

The runs only name candidates. The snapshot's tombstones and deletion vectors decide which are live, so a delete or an upsert
writes no run, and a pinned lookup uses the same code as any other. The runs cover a prefix of the rows in commit order. The ids after that prefix
are read from the data files, and the same path serves a damaged run and a table of release 0.1.0.

A string id is stored as a 64-bit hash, which keeps entries at a fixed size. A match therefore costs one more read, of the
id in the data file. An integer id keeps its order, so ascending ids skip all runs but one.

A run is a B-tree of three levels with a fan-out of 2,048. The root and the branches stay in the cache, which leaves one leaf for each run. A run
is merged when the later ones have twice its entries. A lookup then reads at most two runs for each tripling of the table, and an entry is written once for each.

## Results

[Filters and lookups](measurements/filters.md#lookups) has the times. With S3 latency a lookup waits for the slowest leaf of all runs, and then for the
vector. A Bloom filter for each run would save the leaves of the runs that lack the id, for about 10 bits of memory a row on every node. It was not tried.

## When a run is written

An index node appends a run when 65,536 rows or 32 files have none, and merges a run with the later ones when they have twice its entries. A lookup
reads the ids of the rows after the last run from their data files. It does the same for a damaged run, which it also removes, so that the run is written again.

A merge drops the entries that are no longer live.
