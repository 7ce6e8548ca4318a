# The types of updated values, and of columns whose files disagree

## The problem

Independent testers (models) found about twenty ways in which an update or an Arrow scan changed a value. They had two causes.

1. Updates and scans parsed JSON text with Arrow's casts, which round, truncate and guess. Attributes and filters had a strict parser of their own.
2. The catalog reduced two different types of a column to "unknown". So even a harmless difference, such as milliseconds beside microseconds or the decimals 9.99 and 19.99 from Python, turned
   all rows into text. An exact parser alone would have made that more frequent, because each value that was rounded before now needs another type.

## Exact parsing

| Option | Result |
| --- | --- |
| Keep the casts, write the built value back as JSON, and compare | The comparison needs an exact parser of both texts anyway, since `2024-05-01` and `2024-05-01T00:00:00Z` are one value |
| Send and return Arrow | A second interface for updates, while HTTP and the command line keep the bugs |
| Parse exactly, as the inverse of the writers | Chosen. Times are nanoseconds in 128 bits and decimals integers of 256 bits, so "holds" is a division without a remainder and a range check |

## One type for all files

| Option | Result |
| --- | --- |
| Read all footers at the start of a scan | Each page of Python's scan is a request, possibly to another node, so each would read all footers. Footers also lack the ranges of values |
| Always use the widest type | There is none: nanoseconds end in 2262, and 9999-12-31 is a usual sentinel. The same holds for int64 and uint64 |
| Store the common type in the catalog | `apply` would have to interpret descriptions, and each later change of the rules would be a format change |
| Store the distinct descriptions and four flags of ranges | Chosen. `apply` only unites sets, and readers derive the type |

Only a file that has `details` starts that record, so entries of earlier versions replay as before without a test of their version. The size that a column counts toward the set's limit was
`size_of::<Column>()`. A new field would have changed when an old log's set becomes full, so it is now a constant.

## When an update is refused

An upsert takes any value, and the column then has several types. For an update there were three options.

| Option | Result |
| --- | --- |
| Never refuse | One mistyped date turns the timestamps of all rows into strings for good, because the summary only grows |
| Refuse each value without a common type | Schemaless JSON rows could not be corrected, such as the title 1984 to `"1984"` |
| Refuse only where other rows would lose their meaning | Chosen. Numbers, strings and booleans are the same values in JSON text. Times, decimals, bytes and extension types are not |

Bytes are also refused for a column of another type, because a read could return them only as hexadecimal text. The check runs on the request, so it names the row and works in a dry run.
If a concurrent write changes the column's type after the check, the value is stored as an upsert would store it.

## Not done

- The summary still only grows. A column that has had values of two kinds stays JSON text in scans after those rows are gone.
- Nested timestamps have no flags, so nanoseconds beside a coarser unit in a list or a struct have no common type.
