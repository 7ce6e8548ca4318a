# One update of many small values exceeded the memory limit

**Found by** an independent tester (a model).

**Symptom.** An update of 100,000 rows with 64 small columns, in a body of 64 MB, got 200 and took a node of 512 MiB from 192 to 648 MiB. Each value took about 70 bytes, even if no row had the id.

**Cause.** The reservation of a body followed from its size, as for a delete of ids, and was cut down to the budget's capacity. The request was then held as raw rows, as a serialized copy for its hash, and as one
allocation for each value. A row whose columns differed from those of the previous row had its own list of names.

**Fix.** The hash is streamed, and equals the earlier one. A row's values are one string, which replaces its raw text, and rows with the same columns share their names. So an update holds at most its text and 128 bytes a row.
That is [reserved before it is parsed](../../request-memory.md), with the file record of each set of columns, or the update gets 413. The check of a long list reserves its 80 bytes an element from the decoding budget.

With 50 columns, in 50 MB, the update succeeds and peaks at 297 MiB in place of about 545. With 220 columns, in 232 MB, it takes a node of 2 GiB from 231 to 705 MiB.

**Cost.** The tester's update now gets 413 on that node, which peaks at 256 MiB: 64 MB and 100,000 rows exceed its 65 MiB for bodies. A node of 128 MiB takes about 80,000 rows of one value.
An update with a repeated id and another invalid row now reports the invalid row first.

**Tests.** `test_update_of_many_values_stays_within_the_memory_limit` in `python/tests/test_unbudgeted_memory.py`, and
`each_operation_allocates_at_most_its_reservations_and_a_constant` in `vlake`, whose updates succeed.
