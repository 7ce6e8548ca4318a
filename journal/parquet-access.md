# Reading and validating Parquet

## Problem

A rebuild reads every vector, `rescore` reads ten, and both must work on files that other programs
wrote. Three things ruled out the `parquet` crate's Arrow reader for ids and vectors:

- Its asynchronous form fetches a whole column chunk unless the file has an offset index. pyarrow
  writes none by default, and its default row group of a million 768-d rows is 3 GB.
- Parquet has no checksum that we can rely on. The crate writes no page CRC, and a flipped bit comes
  back as a wrong float.
- It trusts its input. Gzip, Brotli and framed LZ4 pages are read to their end whatever size they
  declare, DELTA headers size allocations, and the schema is built recursively.

## Options

| Option | Result |
| --- | --- |
| The Arrow reader with a row selection | Memory of a whole column chunk; see above. Kept for `columns` at first, and [later replaced](column-reads.md). |
| The crate's `experimental` feature, which exports its decoders | Tried first. It pulls in the whole `arrow` facade and the variant crates, and still has the unbounded codecs. |
| A permanent sidecar with checksums and page positions | One more object and one more dependent read for each file, and a file index is collected while these must stay. Not built. |
| A *layout* in the catalog's file record | Chosen. About 200 bytes for 1,000 rows of 768 dimensions. A point read is one request with no footer. |

Validation has to read every byte once anyway, so it records the layout. The observation that made
the reader small: once no value is null and every list has the same length, and checksums prove that
the bytes are still the same, levels carry no information. Both columns are flat arrays, and an
uncompressed PLAIN page can be read from any offset.

Millions of rows a second on one core, files of 1,000 rows in the CPU's cache, checksums included
for vlake only (`measure_reads` example):

| Vectors | 64-d | `parquet` crate | 768-d | `parquet` crate |
| --- | --- | --- | --- | --- |
| float32, as vlake writes it | 69 | 3.7 | 6.9 | 0.52 |
| float16, as vlake writes it | 49 | 5.0 | 3.9 | 0.52 |
| float32, dictionary and Snappy | 4.3 | 3.6 | 1.25 | 0.37 |
| float16, dictionary and Snappy | 8.3 | 2.5 | 0.67 | 0.20 |

This is one run on a machine that other work kept busy; a second run differed by up to 1.7 times.

A rebuild needs 0.022 at 768-d and 0.085 at 64-d in total, so decoding is 3% of it or less.

## Checksum block size

One checksum a file makes a point read fetch the file. A fixed 64 KiB costs 190 bytes for each 3 MB
file, which is 5.7 GB of catalog at 30 million files. A sixteenth of the file, from 64 to 256 KiB,
costs 64 to 100 bytes for a small file and 16 bytes a MiB for a large one.

## Storing an upload as it is

A Parquet body is not encoded again. Uploads and registered files then share one validation, and
Arrow and JSON rows go through it too after their conversion, so there is one set of checks and
messages. The price is that a pyarrow default file keeps its dictionary and Snappy, and decodes at
the slower rate above.

## Writing the vector column

The crate's writer computes two levels for each value, and allocates for each float16. Well-formed
vectors have constant levels, so `vector_chunk.rs` writes their pages by copying. A malformed column
still takes the crate's writer, and validation then names the row.

On a busy machine, and not in alternation, a float16 append of 80,000 x 768 went from 2.2 to 2.6 s
to 0.33 to 0.44 s. For float32 the noise (0.7 to 2.1 s before, 0.6 to 1.4 s after) hid the gain.

## Wrong guesses

- *Row groups are a fine unit for parallel work.* DuckDB writes pages of 100 MiB. The indexer first
  cut files into jobs of 4 MiB, each of which would have decompressed such a page again.
  `Reader::split_rows` now cuts at page ends. A compressed page is still decoded whole, so memory is
  bounded by the page limit and not by the batch size; streaming Snappy would need its own decoder.
- *`columns` can rely on the offset index.* Most writers omit it, so validation records a page map
  for every large chunk and hands it to the crate as if it were one.
- *The declared buffer sizes bound an Arrow stream.* A dictionary or a string view holds a value
  once, and the data file may hold it a million times. They are now counted with their repeats.
- *A JSON body needs about its own size in memory.* A float takes 10 to 20 characters and 4 bytes,
  so small nodes refused appends that fit easily.
- *`serde_json` parses floats exactly.* By default it can be off by one unit in the last place, which
  changed float64 columns on their way through. Its `float_roundtrip` feature would apply to every
  search request too, so these columns use the standard library's parser.

## Sizes and thresholds of a layout

A layout takes about 200 bytes for 1,000 rows of 768 dimensions, and about 50 bytes for each
MiB of a large file.

- A block also ends before the footer and around the pages of the other columns, where the block or the page has at least 8 KiB.
- A column chunk has a page map if that saves a read 8 KiB.
- A read of `Plain` takes the blocks of the values that it needs, and a read of `Pages` or of a `Segment` takes all of it.
- Reads reserve their memory by `attribute_sizes`.
- A sync keeps a file while its `identity` is equal. Neither a sync nor an earlier release writes the skipped ids.

Pages that take less than half a block are joined into one extent. A Snappy page with over eight blocks of PLAIN numbers has a `Segment` for about every two.

A compressed page is decoded whole, so reading one takes its stored plus its decompressed size.
Most writers make pages of 1 MiB, and DuckDB of up to 100 MiB.

Validation reads the whole file once. It checks every id and vector, and decodes every value of the other columns with
the code that `columns` uses, so a committed file can be read in every way. An error names the file, the column and the
cause, and for an id or a vector the row (from 0).
