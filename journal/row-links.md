# Row links

**Built, measured and removed.** The code is in the commit "Add links between near rows of different cells, off by default", and
`vlake serve --row-links 8` turns it on there.

## Problem

The median neighbor of a stored-like query lies in its third or fourth cell, so nearly all scanning serves the last few neighbors. Those
are often near a row that the search has found already. A prototype in one process stored links to such rows, and was 1.6 to 2.1 times as
fast as release 0.1.0. It had no shards, no fresh rows and no folds.

## Design

- A refine record ends with 8 links, which alternate between the rows that have this row as a neighbor and its own neighbors, all in
  other cells.
- A link is a cluster and a 16-bit hash of the target's file and row. A sorted table in each segment finds the row, so links survive a
  fold. A dangling link finds nothing, and a linked row is checked against the deletes like any other.
- The links of the best 10 rows travel with the next round. One further round follows the links of the last scan.
- A search with links multiplies its effort by 0.3, or by 0.6 if it is novel. Calibration then works as usual. A filtered search follows none.
- The rebuild runs one search for each row. One task held the whole index for that, which no large table allows. **So the build costs
  below are lower bounds.** Tables under dot, and those that keep vectors, got no links.

## The sharded live job

Five query processes of one core each in one zone, with an `--index-cache-limit` of about two thirds of the index or less, and an index process, on one
virtual machine with a directory store. `vlake-bench live --random-deletes --no-rebuilds` appended and deleted every second. The table was
rebuilt without links, with them, and without them again. The peak is the highest rate with a p99 under 100 ms, in trials of 2 s.

| | 2M x 768, no links | Links | 10M x 64, no links | Links |
| --- | --- | --- | --- | --- |
| **Peak, searches/s** | 2,625; 2,500; 2,500 | 1,937; 2,500; 2,375 | 4,875; 4,125; 5,250; 4,687 | 4,312; 4,125 |
| Recall; cross-modal | 0.974; 0.975 to 0.983 | 0.967; 0.969 | 0.964 to 0.972; 0.976 to 0.983 | 0.983; 0.965 |
| Rows scanned a search | 58,000 to 70,000 | 27,000 | 35,000 to 40,000 | 22,000 |
| Peer calls a search | 5.7 | 7.8 | 4.9 | 6.8 |
| Rebuild, CPU seconds | 99; 110 | 705 | 69; 65 | 1,761 |
| Index size, GiB | 1.6 to 1.7 | 1.8 | 1.2 | 1.7 |

Links and their table add 52 stored bytes a row, which is 6% at 768 dimensions and 43% at 64. They need no resident RAM, but the refine
sections that a node caches grow by as much. No answer was wrong.

## In one process

The example `links` of that commit. One row in 25 is *fresh*: no link leads to it. Calls are counted for 8 nodes. Queries are stored-like.

| | Recall | Fresh rows, in an overlay | Fresh rows, after a fold | Rows scanned | Rounds | Calls | µs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2M x 768 | 0.964 | 0.968 | 0.948 | 38,200 | 2.1 | 8.5 | 342 |
| With links | 0.964 | **0.910** | **0.870** | 13,000 | 2.9 | 11.2 | 363 |
| Without the further round, at twice the effort | 0.953 | 0.950 | | 18,600 | 2.1 | 8.1 | 331 |
| With two further rounds | 0.966 | 0.910 | | 13,000 | 3.1 | 11.8 | 308 |
| 10M x 64 | 0.983 | 0.997 | 0.987 | 22,600 | 2.0 | 7.1 | 214 |
| With links | 0.982 | 0.975 | 0.955 | 9,400 | 2.7 | 8.6 | 163 |
| Real text, 375k x 384 | 0.973 | 0.979 | 0.961 | 36,300 | 2.1 | 8.8 | |
| With links | 0.969 | 0.951 | **0.898** | 12,900 | 2.9 | 11.8 | |

The machine's speed varied by 15% between these lines. Cross-modal searches scanned 43 to 46% fewer rows with 13 to 14 calls in place of 9, and
lost 0.6 to 1.2 points of recall. Finding the links took 258 µs a row at 768 dimensions, and 135 µs at 64.

## Why they lose

- **The rows that links save have become cheap.** Since the prototype, a search has two rounds, and the scan is a pipeline. At 768
  dimensions, 25,000 rows cost about as much as 60 more refined rows, the lookups of their links and one more round.
- **The further round costs two more calls a search.** That takes back what the shorter scan saves.
- **Fresh rows break the recall promise.** Calibration sees linked rows, so it picks an effort at which new rows are found 87 to 91% of the
  time. Linking them takes a search for each appended row, and a change to the records of old rows in other shards.
- **A rebuild takes 7 to 26 times the CPU time.**

**Wrong guess:** that the seed round's links, which travel with the second round for free, would be enough. At 768 dimensions they gave a
recall of 0.932 where the further round gives 0.964. At 64 dimensions that variant was about 1.25 times as fast as no links in one process, which
is 40 µs of a live search. It has the same build cost and the same fresh rows, and was not run live.

Links may still pay on a static table that fits one node. They were not tried above 10M rows.
