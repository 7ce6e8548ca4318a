# Updates, deletes by filter, counts and scans

## The problem

An independent tester (a model) tried the product as a media search team would, and found the API the reason not to adopt it. A change of one column took a `get` and an
`upsert`, which restored a row that was taken down in between. A takedown of 107,072 rows took 216 calls and 16 s, and was not atomic. No call counted the live rows.

Tombstones could not express these writes. A tombstone hides all rows with an id, and a filter selects rows. It also takes memory on every node for each id, where a bitmap of positions takes a bit or less.

## The decision

Both writes are a `ReplaceFiles` that deletes rows by position and, for an update, adds changed copies. That operation already carried concurrent tombstones over to
its added files, could stay pending behind the index, and was applied by folds and rebuilds. So the index and the search path did not change.

| A concurrent | Effect |
| --- | --- |
| Append or registration | None. Its rows are later than `filter_snapshot`. |
| Delete by id or upsert | None. `apply` carries its tombstones over to the copies, so the update is ordered before it. |
| Update, delete by filter, purge or replacement of a selected row | A conflict. The writer selects again on a newer snapshot. |
| Fold that retires a later delete | A conflict, because the state no longer has that delete. |

A file's rows never change, so a new attempt evaluates the filter only on the files that are new, and copies only the rows without a valid copy. It marks the outdated rows of its staged copies as deleted.

## Options that were not built

These were judged on paper, and have no figures.

- **Record where each copied row came from, and follow that in `apply`.** A delete would then never conflict with an update. But two updates of one row still conflict, and a compaction by another
  program has no such record. Selecting again handles all three with one mechanism, and reports a later `filter_snapshot`.
- **Retry without a lock.** A change of a whole table conflicts with every update of any row, so it commits only if none falls within its last attempt. The lock is in the log, and is taken after two conflicts.
  A conflict with a lock counts a quarter, because otherwise each lock would make the next writer take one. A waiter replaces the lock after its timeout, so no answer depends on a clock. That lock covered the table and formed a convoy, so [locks on rows](row-locks.md) have replaced it.
- **Keep each copy's origin,** so that an update keeps the order among the rows of one id. That takes 12 bytes a row in the catalog, or one file for each source file. An updated row counts as written last instead.
- **Copy through Arrow or JSON.** Both change some types, such as INT96 and intervals. The copy reads levels and physical values with the point reader, which fetches only the pages of the selected rows.
  The purge's splitter also keeps types, but decodes the whole file.
- **Select through the index's attribute groups.** That would be faster on a large table, but it needs a fan-out to the shards' owners and a second path for uncovered files and unindexed attributes.
  The groups also lack each row's position in its file. A [cache](#a-cache-of-decoded-attributes) was built instead.

## What the design changed elsewhere

- A replacement carried the deletes that retired during its work by id. After a delete by filter, that would also delete another row with the same id. A purge now maps them by position, and a compaction compares its files again if an id has several rows.
- An update that began before a purge can commit a copy of a row that was deleted meanwhile. So a purge looks for later files again if a row change took effect during one of its parts. That [missed copies](bugs/purge/copy-of-concurrent-update-keeps-purged-row.md), and `apply` now decides.
- The simulator found that a compaction got 503 when a second update of its files was pending after it had waited for the first. A replacement now takes the lock too, and waits for those updates.

## Times of the first version

Milliseconds, as the median and the worst of three alternating runs. The rows are generated, with three attributes, in a directory store. vlake was the `dev` build (`opt-level = 1`), on three cores of a
heavily loaded machine that it shared with its client. LanceDB 0.42.1 ran in the client's process, without indexes. So these figures are only a rough guide.

| Call | Rows | HTTP | Command line | Python | LanceDB |
| --- | --- | --- | --- | --- | --- |
| Count, 1% match | 60,000 x 384 | 12 (14) | 49 (54) | 12 (17) | 7 (15) |
| | 600,000 x 128 | 34 (41) | 63 (83) | 43 (45) | 8 (11) |
| Count with `LIKE` | 60,000 x 384 | 40 (51) | 53 (89) | 36 (41) | 10 (19) |
| | 600,000 x 128 | 158 (195) | 214 (236) | 155 (195) | 19 (27) |
| Scan 1%, all columns | 60,000 x 384 | 55 (56) | 119 (125) | 62 (64) | 43 (44) |
| | 600,000 x 128 | 281 (330) | 525 (542) | 278 (308) | 212 (227) |
| Scan all rows | 60,000 x 384 | 580 (600) | | 570 (685) | 210 (239) |
| | 600,000 x 128 | 4,644 (4,801) | | 4,432 (4,929) | 620 (664) |
| Update 1 row | 60,000 x 384 | 23 (35) | 38 (49) | 23 (27) | 15 (23) |
| | 600,000 x 128 | 26 (32) | 39 (46) | 23 (35) | 20 (39) |
| Update 10,000 ids | 60,000 x 384 | 797 (926) | 916 (1,033) | 803 (1,049) | 438 (713) |
| | 600,000 x 128 | 431 (474) | 540 (553) | 486 (683) | 968 (1,308) |
| Update 1% by filter | 60,000 x 384 | 388 (506) | 459 (465) | 439 (466) | 51 (74) |
| | 600,000 x 128 | 461 (634) | 399 (489) | 400 (931) | 189 (306) |
| Delete 1% by filter | 60,000 x 384 | 21 (22) | 46 (66) | 23 (44) | 11 (14) |
| | 600,000 x 128 | 83 (87) | 111 (126) | 86 (128) | 30 (47) |

The goal was half of LanceDB's time. One of these 16 cases is near it, and the others take 1.2 to 9 times as long as LanceDB. Nothing was profiled. The likely causes are that a scan builds Arrow from JSON text
one page at a time, that an update decodes the levels of whole vector pages, and that a filter builds a dictionary of each attribute before it tests it.

## A cache of decoded attributes

A count spent its time decoding the same pages into the same columns. A node now keeps those columns in its section cache, in pieces of 32,768 rows of a file. That is one path for covered and uncovered files and for
unindexed attributes, and it also serves `get`, which an index that is ordered by cluster cannot. Its limit is that a table whose attributes exceed a quarter of that cache gains nothing. For such a table, selecting through the
index's groups is still the next step.

Loading every missing piece within a `get` was rejected on paper: 10,000 random ids of a large table would decode all of it. A call loads up to 131,072 rows, and otherwise reads pages as before and starts a background load.

The figures are medians in milliseconds of `benchmarks/row_calls.py` on 1M rows, in the `quick` profile on a loaded machine. They come from separate runs, in which LanceDB's medians differed by up to a factor of 2.

| Change | Call | Before | After |
| --- | --- | --- | --- |
| The cache | Count 1% | 108 | 2.9 |
| | Delete 1% by filter | 80 | 15 |
| The cache, and one `memmem` over a dictionary for the longest literal of a pattern | Count with `LIKE` | 479 | 8.8 |
| The cache, and Arrow arrays of integers and strings without JSON | Scan 1% without vectors | 275 | 14 |
| | Scan all without vectors | 3,293 | 652 |
| Base64 vectors, and batches of 10,000 ids in place of 1,000 | Get 10,000 with vectors | 2,665 | 609 |
| An update reads vectors by their offsets, and decodes no levels | Update 10,000 ids | 2,210 | 647 |
| That, and the cache | Update 1% by filter | 1,792 | 468 |

On 60,000 rows, the count with `LIKE` took 27 ms before, 11 to 13 ms with the cache alone, and 2.5 to 3.4 ms with `memmem`. The other changes were not timed by themselves.

The first run on 1M rows showed almost no gain for the titles, because they did not fit the cache of a node with 4 GiB. There the scan of all rows took 4,282 ms, against 3,293 before. LanceDB was 1.2 times slower in that run
too, so the difference may be noise. The figures above are those of a node with 16 GiB. [The current times](../docs/performance/rows.md) include LanceDB's.

## Large Snappy pages

DuckDB writes pages of 100 MB, and a read of one vector decompressed a whole one. A cache of decompressed pages would have helped only small tables. But Snappy's compressors start afresh after each 64 KiB, so validation now
walks the stream's elements, and records points across which no copy reaches, about every 512 KiB. A search with `rescore` on such a file takes 1.9 times as long as on ingested rows (4.9 and 2.7 ms, 50,000 x 768).
Other codecs have no such points. Pages of the usual 1 MiB stay whole, because each point enlarges the file's layout in the catalog.

## Filters

`len` of a list needs the index to know each length, because its postings omit repeated and null elements. A column's dictionary can hold both numbers and strings, so the length became one more posting, and the
layout did not change. The elements of an `integer_list` are stored as decimal text, which reuses the whole path of string lists.

## Beside other writes

A pending update is released like any other abandoned write.

A replacement that finds `last_row_change_snapshot` after its `checked_snapshot` carries those deletes over itself: a purge by position, and another one by id,
or by a new comparison if an id has several rows.

## The CPU time of a scan

A profile of a scan of all rows showed two avoidable costs.

- Each string was validated as UTF-8 by itself, in the random order of its dictionary, which took 16% of the node's samples. The page now copies the bytes first and validates them once, and looks up each column once for each batch.
- Vectors were read in groups of one block's size. A group is not aligned with the blocks, so a dense read fetched and verified most blocks twice (44 MB for a file of 24 MB). A run of close rows now forms groups of up to 1 MiB.

These are the node's CPU milliseconds for one call on 400,000 rows, in three alternating runs of the `quick` profile on two cores of a loaded machine. The first row has only the first change, and the `get` gains almost only from the second.

| Call | Before | After |
| --- | --- | --- |
| Scan all without vectors | 306, 242, 296 | 210, 199, 178 |
| Scan all with vectors | 1,620, 1,837, 1,615 | 1,530, 1,070, 1,060 |
| Get 10,000 with vectors | 550, 640, 386 | 487, 505, 321 |
| Scan 1% with vectors | 257, 408, 262 | 257, 319, 214 |

**What stands in the way of half of LanceDB's time.** A page's cursor is known only when the page is complete, so the node and the client take turns: the wall time of a scan (248 ms) is about the sum of their CPU times (178 and 52 ms).
LanceDB took 37 ms for it in the client's process, which is less than the client needs to receive the pages. The next steps are cursors for disjoint ranges, so that pages can be read concurrently, and a dictionary for the `file` column. Both change the API.
Sparse reads of vectors are bound by the checksum blocks of the stored format: copying and verifying them took 40% of the samples of the `get`.
