# The types of attributes

## Problem

A table has no schema besides its id and its vector, and one column differs among the files of a real lake. pandas writes an integer column with a
null as floats, JSON has no dates, and timestamps come in four units. The index needs one type for each attribute, and the
catalog must decide at commit time, without I/O, whether a file fits.

## Options

| Option | Result |
| --- | --- |
| Require the same Arrow type in all files | It refuses the ordinary exports above. |
| Widen the type when a wider file arrives | The index would hold values of both types until a rebuild, and a filter's meaning would depend on the snapshot. Not built. |
| Fix the type once, and accept a file if all its values convert without loss | Chosen. |

Validation already decodes every page. It now records for each column the set of types to which all its values convert, and the catalog keeps
the intersection over all files. So a commit, and a later change of the attributes, need only that set.

Booleans, integers, floats, dates and timestamps are all compared as 128-bit integers that preserve their order. That holds signed and unsigned 64-bit
integers, and nanoseconds outside the years 1677 to 2262, in one type. A column stores offsets from its least value, so the width costs no space.
Binding turns each comparison into a set of ranges, and moves `NOT` into it, so evaluation needs no third truth value.

## Surprises

- JSON rows were stored with their other columns as JSON text, so the first version gave their attributes no values. Validation
  and reads now convert such columns too.
- The first memory estimate was one sum over all columns that could be attributes. A column of long texts then shortened the reads of a small integer attribute. The
  layout now lists large columns separately.
- DuckDB's result for `array_contains(tags, NULL)` depends on the form of the query, so the comparison with it leaves that case out.
