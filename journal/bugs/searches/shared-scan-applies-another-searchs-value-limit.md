# An exact search got 413 because of another client's search

**Found by** an independent tester (a model). It came with the [omission of long values](../../long-values-of-candidates.md).

**Symptom.** An exact search that grouped by a URL got a final 413, but only while another client sent exact batches with `columns`. One row had a URL of 12 KB.

**Cause.** The searches of one pass over a file share the encoded attributes of a row. The first one encoded them with its own limit on the size of a value, so the others got a row without the value that they had reserved memory for.

**Fix.** They share a row only if they have the same limit.

**Cost.** One copy for each distinct limit, which the searches with that limit have reserved.

**Test.** `limit_of_one_search_omits_no_value_of_another_in_its_pass`.
