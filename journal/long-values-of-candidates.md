# The long ids and attributes of a search's candidates

**Problem.** Each candidate of a search held its id, and with `columns` or `group_by` all its attributes. A request reserves their memory from an estimate over eight files. With 1,000 ids of 16 kB in one of 16 files, an exact
batch of 60 searches with k = 1000 took a node of 128 MiB to over 1 GiB before it got 413. The owners of shards reserved nothing at all.

**Options.** None but the last was built, so they have no figures.

| Option | Why not |
| --- | --- |
| A larger sample of files | It cannot tell from which files the results come |
| Reserve for the longest value of the table | One long id would refuse every large batch |
| Candidates hold only positions | Each search with string ids would read data files, which a cached search never does |
| Charge each candidate to an account | Owners and the scan kernels would need the coordinator's account, and a shared scan serves several requests |
| Repeat the search with the size of the longest result | For ids this bounds nothing: the other candidates may all be that long |
| **A candidate omits a value above a limit** | Chosen |

**Design.** A search carries `max_value_bytes` to its scans, also on other nodes. It is twice the estimate, but at least 1 KiB, and at least 512 KiB divided by the candidates that are held at once. So a top-10 search keeps every id, and 50 KiB of attributes a row.

- An omitted id is its size as an integer, which a table of string ids cannot have. The request reserves the exact sizes of its final results, and reads those ids from the data files. A speculative answer with such an id is not kept across a delete, because its tombstone cannot be looked up.
- An omitted attribute is an explicit null, and a row loses its longest values first. If `columns` or `group_by` needs one, the request reserves the lowest limit that keeps it for the candidates of its running searches, and starts again. If that memory is not free, `columns` come from the data
  files, as before, and a group's key waits or gets 413. Later requests on the same snapshot allow for that size at once, up to 256 KiB.

**Cost.** A search with unexpectedly long ids among its results makes one more round of reads. The first search of a snapshot that needs an unexpectedly long attribute runs twice or more. Tables with values of even size are unaffected.

**Limit.** Up to 20,000 candidates that their codes cannot tell apart are held beyond `k`, each with a value up to the limit.
