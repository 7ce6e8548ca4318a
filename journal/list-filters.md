# Filters with long lists

## The problem

An independent tester (a model) found that `id IN (...)` and `id NOT IN (...)` with about 10,000 ids took 24 and 27 times as long as a boolean attribute for the
same rows. The aim was a recall of 0.95 at three times the CPU time of an unfiltered search. Each request may have another list, so a cache of filters is no answer.

The figures are a node's CPU milliseconds for one search over HTTP, on 1M x 64 in 31 shards, with a new list of 10,000 random values in each request. They leave out the
threads of background work, and are medians of three runs of 20 or 30 searches, built without LTO. **The machine was busy**, with a load of about 60 on 32 cores: an unfiltered search
took 0.8 to 1.4 ms, and sometimes 3. Differences under a fifth mean nothing.

## Where the time went

| Stage | Before | Lower bound, estimated |
| --- | --- | --- |
| Parsing and binding | A token, a syntax node, a comparison and several sets for each element: about 2 µs each | One pass over 70 KB and a sort: 0.2 ms. Strings have 180 KB |
| Finding the codes | 20,000 boundaries searched in the dictionary of every group, in every round | The smaller of one test for each value and group (310,000, at 1 ns), and one for each row. Then a few cache misses for each of the 10,000 matches: 1 ms |
| Scanning for `IN` | That of any filter with 1% of the rows | 1.6 times an unfiltered search |
| Scanning for `NOT IN` | 600,000 rows instead of 64,000, because every listed value counted as a [deleted row next to the query](bugs/recall/not-in-paging-loses-recall.md) | That of an unfiltered search |
| Sending to owners | The boundaries, in each round: 60 KB for ids below a million, and twice the text for strings | A sixth of that for numbers, as gaps, and once for each search |

So the bound for `IN` with integers is already about three times an unfiltered search.

## What each change gains

Each row turns one change off, and leaves the others on.

| Change | Case | Without (ms) | With (ms) |
| --- | --- | --- | --- |
| A list of only integers or only strings bypasses `sqlparser`, and is sorted once | `id IN` | 24 | 7.4 |
| | `id NOT IN` | 31 | 6.8 |
| | Strings, `IN` | 55 | 24 |
| An index search treats the ids of `NOT IN` as deleted rows | `id NOT IN` | 18 | 6.8 |
| Each column has a Bloom filter, and the rounds of a search share their codes | `id IN` | 30 | 7.4 |
| | Strings, `IN` | 62 | 13 |
| | Integer attribute, `NOT IN` | 35 | 10.5 |
| Only the sharing | `id IN` | 8.8 | 7.4 |
| | Strings, `IN` | 17 | 13 |
| | Integer attribute, `NOT IN` | 14.5 | 10.5 |
| Binary searches for strings advance together, without branches | Strings, `IN` | 17.6 | 13 |
| The Bloom filter is prefetched | Strings, `IN` | 14.5 | 13 |

The first four rows ran while another table was loaded on the same cores. Otherwise `id NOT IN` took 2.9 ms.

**The parser.** The library still tokenizes all text around a list, and so confirms that the list is not within a string or a comment. A list with a float, a `NULL`, a typed literal or a comment
takes the old path. A plain list whose operand has another type, such as a date, is bound element by element as before. A test compares the predicates and the error messages of both paths on 20,000 random filters.

**Excluded ids.** The scan already asks of each candidate whether it is deleted, and the planner already widens a search for the deleted rows that are nearer than its results. Asking the list too
needs no column of ids, and replaces a worst-case assumption by a count. The guess that paging would suffer was half right: it scans more rows, but in less time.

| The nearest rows are excluded | Rows before | Rows after | Before (ms) | After (ms) | Recall before | Recall after |
| --- | --- | --- | --- | --- | --- | --- |
| 100 | 221,000 | 258,000 | 6.0 | 2.7 | 0.975 | 0.995 |
| 1,000 | 700,000 | 985,000 | 14.7 | 8.1 | 1.000 | 1.000 |
| 10,000 | 999,000 | 1,005,000 | 77 | 51 | 1.000 | 1.000 |

The load was higher during the runs before the change (3.1 against 0.8 ms without a filter), so those times show only that paging has not become much slower.

**The Bloom filter** takes 1.5 bytes for each distinct value of a loaded column. The cache counts it always, but only a list of 64 values or more builds it. It is not stored.

## Result

[The benchmark](../docs/performance/filters.md#long-lists) ran both binaries in turns, three times each. The later one still had the two changes that failed, below. Every recall was 0.98 or more.

| Filter | 500,000 rows: before (ms) | After (ms) | 5M rows: before (ms) | After (ms) |
| --- | --- | --- | --- | --- |
| None | 0.6 | 1.0 | 1.5 | 1.3 |
| A range of 10,000 ids | 1.6 | 1.5 | 5.0 | 4.7 |
| `id IN` | 31.8 | 5.8 | 81.3 | 15.5 |
| `id NOT IN` | 33.7 | 2.5 | 101.8 | 2.8 |
| Integer attribute, `IN` | 29.3 | 7.0 | 76.8 | 16.6 |
| Integer attribute, `NOT IN` | 34.8 | 9.3 | 102.8 | 16.7 |
| String attribute, `IN` | 43.2 | 12.1 | 129.4 | 28.7 |
| String attribute, `NOT IN` | 64.3 | 13.8 | 178.4 | 25.8 |

The aim is met for `id NOT IN` alone, and on the smaller table only narrowly: the unfiltered search is the same code in both binaries, and against its faster figure the ratio is 3.9. The tester's two cases now take 3.8 and 1.4 times as long as their boolean filters.

## What failed, or was not built

- **Interleaved binary searches for numbers** took 7.4 ms, as the interpolation search did. They take 15 steps on 128-bit numbers in place of about 3. The guess that overlapping cache misses would give a factor of 4 was wrong.
- **Marking the excluded rows and negating them**, for `NOT IN` on an attribute, took 10.5 ms with and without. The commit "Remove two list optimizations without a measured gain" has both.
- **A hash table from value to code** in each column would replace the dictionary's search, which is still a third of `IN`, and half of it for strings. It would double the memory of a column of unique numbers. Not built.
- **A shorter encoding for owners** was not built, and the cost of sending a list was not measured.

## Excluded values that are far from the query

Each value of a `NOT IN` on an attribute counted as a deleted row next to the query. A search now counts the rows of its opened clusters that fail the filter, and subtracts those that an unrelated list would have there.
On 5M x 64, in alternating runs, the median fell from 21.6 to 10.9 ms for integers, and from 31.0 to 19.5 ms for strings. The later binary had other changes too, which left `IN` and the unfiltered search level.

My first version added two deviations, and counted the whole list once a search had opened all clusters. On 300,000 rows it scanned 3.1 times the rows of a search without the list. Now a round that has opened over half of the clusters keeps the earlier estimate.

## What remains

- `IN` grows with the table: every value is tested in every group, at about 3 ns. Only an index from an id to its cluster would end that, and the [id index](id-index.md) leads to files.
- `NOT IN` on an attribute still counts every value as a deleted row next to the query if many other rows fail the filter, such as nulls. The scan would need a second bitmap, of the rows that only the list excludes.
- An owner on another node decodes and translates the list again in each round.

## An index of the values across groups

The first item above is solved. On 5M x 64, testing the Bloom filters took 23% of `id IN`, and searching the dictionaries 38%. With 128 groups, the 1% of false positives are more searches than the 10,000 true ones.

| Option | Why, or why not |
| --- | --- |
| An index for each shard | A shard has two groups at this size, so it saves nothing below hundreds of millions of rows |
| A bit-sliced Bloom filter across groups | It keeps the false positives and the searches of the dictionaries |
| A stored index | It changes the format, and every fold would have to update it |
| **A hash table on the node, from a value to its column and code** | Built. It takes 5 bytes a value, and ends both costs |

The table has buckets of about four entries, each with 24 bits of position and 8 of the hash, so one *part* holds 16 million values. Each hit is verified in the dictionary. It names columns by weak references, and a column that it lacks takes
the old path. So it needs no invalidation, and cannot change an answer. It is rebuilt once the missing columns have cost as many tests as the rebuild does. A column with under a fifth of the list's values, as in an overlay, looks its values up in the list instead.
I did not time that on a live table.

These are three alternating runs of 50 conservative searches on 5M x 64, in CPU ms, on a machine with a load of 70. Recalls were equal, and 0.996 or more. The later binary also had the [faster bitmaps](filtered-search.md#correlated-filters-on-the-calibrated-path), which save under 1 ms here.

| Filter | Before | After |
| --- | --- | --- |
| None | 0.9, 1.2, 1.0 | 0.9, 0.9, 1.1 |
| `id IN` | 18.8, 21.5, 21.3 | 7.9, 10.7, 10.8 |
| Integer attribute, `NOT IN` | 15.6, 12.5, 12.8 | 8.0, 9.8, 8.9 |
| String attribute, `IN` | 29.3, 27.6, 29.7 | 12.5, 12.4, 14.1 |

**What stands in the way.** `id NOT IN` parses and sorts such a list and then searches as without a filter, and that alone takes 3 to 4 times an unfiltered calibrated search. `IN` adds about three cache misses a value, which are a fifth of its profile,
and the search of any filter with 0.2% of the rows, which takes 3 to 4 times by itself. So this design cannot go below about 7 times, and it has 11 to 14. Ids in a binary field of the request would save the parsing.
A list of under 64 values does not use the index, so a small tenant still costs a lookup in each group.
