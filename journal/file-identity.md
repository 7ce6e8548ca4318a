# A file's identity is never guessed

Two checks of `add-files` guessed, and each had an open bug that returned wrong rows or made reads fail.

## Whether a file belongs to a lake table

An Iceberg table can keep its files outside its directory, and those hold deleted rows. The check refused a file with field ids *and* the name that Spark, Flink, PyIceberg or Trino
choose. It [missed other writers](bugs/lake-tables/add-files-registers-iceberg-data-path.md), [refused an export with a numeric name](bugs/replacing-files/numeric-export-name-is-refused.md), and its remedy was to rename files.

| Option | Result |
| --- | --- |
| More patterns of names | Each fixes one writer, and can refuse further exports. |
| The footer's `iceberg.schema` | PyIceberg does not write it. |
| **All columns have field ids, unless `--allow-field-ids`** | The specification of Iceberg requires the ids of every writer. An export with ids costs its user one flag. |

The first fix had rejected this option, because it "refuses plain exports". That holds only without a flag, and pyarrow and DuckDB write no ids by default.

An append is not checked. Its rows are the caller's selection, and a table that PyIceberg has scanned can carry the ids. For `ingest` the command checks the file, because
its batches are appends. A file that a table has imported has no ids, so that case is an [assumption](../docs/guarantees.md#assumptions).

## Whether a registered file has changed

A record has the object's version tag. In a copy of the store all tags differ, so only the content can tell a copy from a rewrite. A listing compared 1 GiB of such files whole and the
others by their footer, and remembered the results in memory. [A rewrite with the same footer passed](bugs/replacing-files/add-files-skips-rewritten-file.md).

Now every such file is compared whole. The bound on one call stays, because the page ends at 1 GiB and both clients already follow pages. The verified tags are committed with
`UpdateFileTags`, so each file is read once for all nodes.

| Where the tags are kept | Result |
| --- | --- |
| In the file's record | The chunks of records are immutable, and a lost one is restored from the log. |
| In a map in the state | After a copy, each checkpoint root and each node's memory would hold an entry for every file. |
| **In the key index** | It is already chunked, merged and read on demand. A page takes one more lookup. |

**Costs.** The first `add-files DIRECTORY` in a copy of a store reads all registered files of that directory. A `GET` can commit, unless its token is read-only. If that commit fails, the page is still right, and the
files are read again next time. A file above 1 GiB is compared in one call, as it was validated in one. Each page lists up to 100,000 objects again.
None of this was timed.

**A page must end before the client's timeout.** At first only its size was bounded, and the node dropped the work with the call. So on a slow store no retry made progress, while the
results in memory had survived one. An independent tester (a model) listed 1,500 touched files on a mock with 80 ms for a read and a timeout of 1.2 s: the earlier code finished in 2 attempts, and
the new one not in 8. A page now begins no comparison after 10 s. That does not bound one large file, so the comparison and its commit also go on without the caller.

A removed file is still compared in each run, whatever its tag, because a wrong "unchanged" would silently omit new rows.
