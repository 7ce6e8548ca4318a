# Above 4,096 clusters, a query in a rare direction missed its rows

**Found by** the model that wrote [the fix for smaller tables](rare-concept-queries-lose-recall-on-embeddings.md).

**Symptom.** 2 million embeddings were indexed in 25,000 clusters, which stand for 50 million rows. Queries on a direction that 20 rows have had a recall of down to 0.929.

**Cause.** An uncertain query opened 4,096 clusters. It opened more only after it had found a result in the later ones, and never more than 65,536. The larger the table, the less likely is such a find.

**Fix.** The rule that selects cells now also decides when to stop opening clusters, and no count ends it. A round opens four times as many clusters while one of these holds:

- The later half of the opened clusters has over 1% of the cells in which a row could reach the k-th score.
- That half has a result.
- The query is uncertain because of rows that can win in any cluster: short ones, those on a rare dimension, or unlisted long ones under `dot`.

A search's state now grows with the table. From 8,192 clusters on, it reserves that memory, is planned on the compute pool, and gets a later deadline. Tables of up to 4,096 clusters are searched as before.

**Not chosen.** Removing the limit alone has about the same recall, but ordinary queries pay more. Each table below has a million rows in 31,000 clusters. The recall is the lowest of 16 pairs of weights, with 100 queries each.

| Table | No limit: recall; clusters of an ordinary query | With the fix |
| --- | --- | --- |
| The benchmarks' rows, `cosine` | 0.990; 7,848 | 0.984; 3,510 |
| The same under `dot` | 0.993; 4,800 | 0.983; 2,809 |
| Rank 12 in 64 dimensions, `cosine` | 0.968; 682 | 0.968; 277 |
| Embeddings under `dot`, with a full list of outlying clusters | 0.987; all | 0.987; all |

**Cost.** Both binaries searched one index of 30 million rows of rank 12 in 64 dimensions, with 15,015 clusters. This is one run on a loaded machine, so the CPU times are rough.

| Queries | `97a11bf`: recall; clusters; rows; CPU ms | With the fix |
| --- | --- | --- |
| Like the rows | 0.997; 135; 46,000; 2.2 | 0.997; 135; 46,000; 1.7 |
| With an offset of weight 1 | 0.997; 4,065; 343,000; 25 | 0.997; 15,015; 353,000; 27 |
| On a rare direction, weight 1.5 | 0.986; 9,457; 11.9 million; 114 | 0.996; 15,015; 13.3 million; 154 |
| The same, weight 3 | 1.000; 14,810; 25.3 million; 231 | 1.000; 15,015; 25.3 million; 221 |

The cost of a cross-modal search is now proportional to the table. So is that of every search under `dot` once 16 clusters have an outlying row, and that of the few ordinary queries that look unusual.
At 4 billion rows such a search opens 2 million clusters, 500 times as many as before. That size was not measured. A cheaper rule needs a description of each cluster's unusual rows in the model.

**Tests.** In `vlake-index`, `query_on_a_rare_concept_finds_its_rows_in_more_clusters_than_a_search_opens_at_first` and `dot_query_opens_clusters_for_as_long_as_their_cells_can_hold_a_rare_concept`.
In `vlake-query`, `wide_searches_wait_for_memory_beyond_their_deadline_and_the_excess_is_refused`.
