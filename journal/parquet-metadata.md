# The metadata of stored Parquet files

## The problem

A purge copied a file's key-value metadata. Polars lists the values of an enum there, so [the copy kept an erased value](bugs/purge/purge-keeps-enum-values.md).
A study of the known issues then showed that every other file of that enum type kept it too, and a purge did not touch those, because they had no deleted row.

## Options

| Option | Result |
| --- | --- |
| Remove the keys that are known to hold values | Rejected. Each writer has its own keys, and users add theirs. |
| Remove all metadata | Rejected. Time zones, durations, 128-bit integers and a pandas range index exist only there. |
| Filter only in a purge | Rejected. The first purge would copy nearly every file of a table that Polars or Spark has filled. |
| Keep an allowlist, in appends and in copies | Chosen. `schema/metadata.rs` in `vlake-table` has the list. |

An appended Parquet file is not decoded for this. Only the list of entries in its footer is replaced, which costs one copy of the body, and nothing
if all keys are allowed. A purge reads the footer of each file that vlake wrote and that has no deleted row: one more request for each file. It copies those
with other keys, which only earlier releases have stored. A flag in the catalog would save that request, but earlier files lack it. None of these costs was timed.

## What the first plan missed

- **Dictionary pages.** The plan named only footers. But PyArrow writes all values of an Arrow dictionary into the dictionary page, also those that no row
  of the file has. So a purge also copies each file that has an Arrow dictionary and comes from another writer. The Rust writer stores only the values that
  occur, so such a file is copied once. Encoding these files again at the append would make every append of them pay for a purge that may never come.
- **Files without an Arrow schema.** An independent tester (a model) found the value in a file that PyArrow had written with `store_schema=False`. Such a file is now copied
  if it has any dictionary page, unless its writer is known to store only the values that occur: parquet-rs and parquet-mr, of which the second was not tried. DuckDB was on that list after a test of version 2.0.1,
  but version 1.1.3 writes all values of an enum.
- **128-bit integers.** The Arrow library cannot parse a schema that has one, and the splitter left such a schema as it was, with its enum values. Without the schema the
  integers would be read as bytes. The filter now sets their bit width to 64 in the serialized schema, and restores it afterwards.
- **The pandas key.** PyArrow needs `columns` beside `index_columns` to restore an index. That list has names and types only, so it stays.
- **The metadata of a column chunk.** The Parquet library skips that field, so a purge looks for it with vlake's own Thrift reader, and copies a file that has it.

[The parameters of an unknown extension type need an option of the purge](bugs/purge/purge-keeps-extension-parameters.md).

## Extension types

A pandas period was returned as its ordinal. `column_types` now wraps the storage type in a description with the extension's name and parameters, at any depth,
and the JSON values stay those of the storage. An earlier client does not know that description, and infers a type from the values.
PyArrow has no function that finds an extension by name, so Python serializes a schema with that name and reads it back.

The first version took the description from the catalog alone. That has none if the files disagree, and only the storage type in an upgraded table, so a period came back as its
ordinal again. A read now takes the extension from the footers of the files that give it values, which it decodes anyway. If those disagree, the description is `mixed`. A refusal by the node was
rejected, because the storage of a tensor or a geometry is useful by itself. Python refuses only mixed periods.

## JSON appends

A JSON append chose each column's type from its values. A declared list was stored as JSON text and a date as a string, so the files of one table
had several schemas for other readers. An attribute with a type now gets that type, by the same conversion that filters use.

Rounding every value of a `float32` attribute was rejected, because a search would return other digits than were sent. The next version stored 32 bits if all values of a file
kept their shortest digits. That failed too: after a later file with 64 bits, 0.1 came back as 0.10000000149011612, and after a change to `float64`, `a = 0.1` found no row. JSON floats now always have 64 bits.
