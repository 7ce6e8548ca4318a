# Files and arguments as users give them

## Problem

The tests of the command line and of the Python client used clean input. A trial with about 40 files as pandas, Polars, DuckDB and
NumPy save them, 97 variants of JSON and id files, and 50 Python calls found no misread vector or column. It found these:

| Input | What happened | Now |
| --- | --- | --- |
| `table.delete(frame)` or a dict, in Python | It iterated over the column names. `pd.DataFrame([3, 4])` deleted id 0, and `{"id": ["a"]}` deleted nothing. No error. | Refused |
| A string id with a trailing space, or lines that end in a carriage return alone, in `--ids-file` | "deleted 3 ids", and the rows stayed | Refused, with the line. So is a quoted id |
| `ingest` of 1,500 files | "Too many open files" at the usual limit of 1,024 | Each file is open only while it is read |
| Resuming the `ingest` of a `.npy` file, found by reading the code | The printed flags would be refused, because the default of `--first-id` needs an empty table | They include `--first-id 0` |
| A directory, an Arrow IPC file, or ids as `.npy` | An error such as "line 1 is not UTF-8" | The error names the format |
| `--queries` as Parquet | Refused | Read |

Both silent cases are deletes. A delete is a blind write, so nothing tells its caller that an id matched no row, and the client is
the only place that can refuse a doubtful one.

## Options for a doubtful id

| Option | Why not |
| --- | --- |
| Trim whitespace and quotes | Both are valid in a string id, so this could delete another row. |
| Report the number of rows that a delete hid | It would read the ids of the whole table, which has no index on them. |
| Refuse the line | Chosen. Such an id can still be an argument, or be sent through the API. |

## Recall on other distributions

Eleven tables of 300,000 rows had a recall@10 of 0.982 to 1.0 in `vlake recall`, with 200 queries each: Gaussian and uniform noise,
clusters at an offset of 1,000, coordinates within one city, dimensions of scales from 0.01 to 100,000, sparse binary rows, rare
outliers, log-normal values and norms, and 1 and 3 dimensions. Without the tolerance for ties, the one-dimensional table had 0.947.

One documented statement failed. Under `dot` with log-normal norms (sigma 1.5), an estimated distance was off by 0.10 times the sum of
the query's squared norm and the rows' mean squared norm, against a bound of 0.01. The best rows are then the longest, and a code's
error is proportional to its row. Against the row's own squared norm the error was 0.0008, and recall was 0.994. Meeting the bound would
take a read of a data file for each such result, which was not built. The bound had been wrong for such rows from the start, so the API
reference now has the one that holds, with the row's own norm. The history check keeps the narrower bound, which its rows meet.

## The time of an ingest by input format, at an earlier commit

Seconds, the median of three runs of `time vlake ingest` against a node without the index role, on a tmpfs store. Both
shared six AMD Zen 5 cores. The command's CPU time is mostly its validation pass.

| Input | Elapsed | CPU of the command | CPU of the node |
| --- | --- | --- | --- |
| JSON Lines, 10 rows of 64 dimensions | 0.016 | 0.013 | 0.01 |
| JSON Lines, 100,000 x 64 (134 MB) | 0.35 | 0.73 | 0.70 |
| `.npy`, 2,000,000 x 64 (512 MB) | 0.73 | 0.94 | 2.02 |
| Parquet, 200,000 x 768 (617 MB) | 1.67 | 2.10 | 1.96 |

[Bulk loads](../docs/performance/build.md#bulk-loads) has the times of loads under searches.
