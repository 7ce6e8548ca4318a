# Rows far larger than the median row lost their recall

**Found by** an independent tester of request histories (a model).

**Symptom.** Under `dot`, a table with 70% of its rows at about 1e-15 and the others at about 1 had a recall of 0.05. Rows of about 1 that were appended to an index of rows of about 1e-13 had 0.32 under `l2`, with wrong distances.

**Cause.** The transform scales the median row to a norm of 1, and clamps coordinates at 1e12 so that their squares stay finite. Larger rows and queries became sign vectors, and no search noticed.

**Fix.** A search whose query or results lie beyond a tenth of that limit scans the covered files exactly.

**Cost.** Each such search costs as much as one with `exact`. Under `dot`, a few such rows [no longer cause it](../searches/one-large-row-makes-searches-take-seconds.md).

**Test.** `appended_rows_beyond_the_range_of_the_coordinates` in `vlake-node`.
