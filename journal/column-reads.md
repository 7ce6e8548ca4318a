# Reading `columns`

## Problem

Release 0.1.0 read `columns` with the `parquet` crate's Arrow reader and a row selection. That had three faults:

- Its memory could not be known or bounded from outside. A request of 9 KB with 1,000 names took a node of 256 MiB to 823 MiB.
- It changed values. An INT96 timestamp outside the years 1677 to 2262 overflowed, and Polars' 128-bit integers made a file
  unreadable after it was committed. Validation never decoded these columns, so it also committed corrupt pages.
- It read too much. A title for each of ten results took 4.8 MB, and a batch opened each file once for each query.

## Options

| Option | Result |
| --- | --- |
| Keep the Arrow reader, and reserve an estimate from the footer | The footer bounds a column chunk, but not ten rows of it. A dictionary value of 1 MB that 1,000 results repeat appears in no size. |
| Keep it, and correct each type after the conversion | INT96 has overflowed by then, and a writer's Arrow schema decides whether the file opens at all. |
| Decode pages with the code that reads ids and vectors, and write JSON from the Parquet types | Chosen. Each allocation is charged before it is made. Validation runs the same decoder over every page, so a committed file can be read. |

## Bytes for each search

Reads are widened to checksum blocks, which were 64 to 256 KiB at fixed offsets. Smaller blocks everywhere would grow the
catalog for the vectors, which do not need them. The layout now has *cuts*: further block ends before the footer and around the
pages of the other columns.

The figures are for 180,000 rows of 384 dimensions, k = 10 and one text column, in three alternating runs on a shared machine.

| Table | Call | 0.1.0 | With cuts and page reads |
| --- | --- | --- | --- |
| Written by `ingest` | One search | 4.8 MB | 0.30 MB |
| Written by `ingest` | A batch of 400 | 1,950 MB in 7,180 requests | 4 to 10 MB in 83 to 108 requests |
| One pyarrow file | One search | 3.95 MB | 2.43 MB |
| One pyarrow file | A batch of 400 | 1,560 MB | 18 to 41 MB |

The pyarrow file has compressed pages of 1 MiB, and a page is the least that can be read.

A read still takes two dependent requests for each file: the footer, and then the pages. The positions and types of all column
chunks in the layout would save the first, but every node would hold them for every file, whether or not anyone asks for `columns`.

## Memory

A budget of its own for column values would be idle on most nodes, and too small for the largest page that validation accepts.
So values draw on the budget of results, and what does not fit there draws on the budget that validation uses.

The size of a response is known only while it is decoded. Requests that wait for more while they hold some can deadlock, so a
request that finds no memory frees all of it, waits for twice as much, and starts again.

## Unknown names

Asking every footer whether it has a name is impossible with 30 million files. The snapshot holds the set of all column names,
and a file's record carries only the names that are new to the table, which is usually none. Names are not removed when files
are, so a name that only removed files had gives nulls.

## Wrong guesses

- *Fewer bytes make a single search cheaper in CPU time.* On a local store they did not: 8.5 to 9.1 ms before and 7.7 to 8.0 ms
  after on the ingested table, and 8 to 11 ms before and 11.5 to 12.7 ms after on the pyarrow file. A batch fell from 2 s to 0.2 s.
- *The bytes of an Arrow body bound the memory of its conversion.* The Parquet writer allocates for each field, and keeps
  levels for each list entry. One row of 20,000 columns took 467 MiB, and a list of 15 million booleans 210 MiB. Both are now counted.
- *Writers follow the specification.* DuckDB computes the deltas of INT32 pages in 64 bits, and pads a null fixed-size array with
  null entries. Both appeared only when its table of all types was compared with what searches returned.
