# A filter on an attribute that no file has

**Problem.** An attribute whose name is misspelled, or names a field of a struct, is null in every row. So `blocked IS NULL OR ...` returned the rows
that it was meant to exclude, and only the status hinted at it.

| Option | Verdict |
| --- | --- |
| Refuse a write that lacks an attribute | Rejected: optional columns are plain use |
| Refuse a filter on an attribute without values | Rejected: `deleted_at IS NULL` is right while no row has a value |
| Refuse it if no file has had the column, not even with only nulls, unless the type is declared or the table is empty | Chosen |

The table's column summary recorded a new attribute like a column of nulls, so it needed a state of its own, `Absent`. A search that reuses an answer
from an empty snapshot is now repeated after the first append, because that append can make its filter invalid.

**Old tables** have no such record. The first version landed without a rule for them. An independent tester (a model) found that it refused
`deleted_at IS NULL` on a table without a checkpoint, because old writers left a column of nulls out of their log entries.

| Option for old tables | Verdict |
| --- | --- |
| Take such attributes for present | Rejected: the wrong answer stays for good |
| Take them for absent | Rejected: the automatic upgrade would make a correct program fail |
| An index node reads the files once, newest first, until it has found each such column | The first version. The wrong answer stayed until that read had ended, and for good in a backup or without an index node |
| Refuse the filter until then | Rejected: `deleted_at IS NULL` would fail during each upgrade |
| The node that has the search reads the footers too | Chosen |

The node checks the filter after the search has succeeded, so it needs no further probe. It reads footers, newest first, until one has the column, and keeps its progress in memory.
A search that reaches its deadline gets 503, and the next one continues. The index node commits the result for all nodes, in the same pass that
[finds extension types](bugs/python/period-attribute-returns-ordinals.md). A filtered search on any other table pays for a copy of its filter's text and a map lookup. None of this was timed.
