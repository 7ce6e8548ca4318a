# A model of over a third of a small node's memory exceeds its limit (open)

**Found by** reading the code, and then measured.

**Symptom.** A model of 47 MB, as of 107 million rows of 768 dimensions, was built from 100,000 rows with two rows in a cluster. Query nodes then loaded and searched it.
A swap to a second such model was not measured.

| Limit, MiB | The model's share of it | Peak, MiB |
| --- | --- | --- |
| 512 | 9% | 312 |
| 256 | 17%, ten times that of 4 billion rows on a node of 100 GiB | 174 |
| 128 | 35% | 152 |

**Cause.** The first table keeps its models beyond the query engine's budget, and a load holds the stored and the decoded model at once.

**Not fixed**, and no fix was tried. A search needs the whole model, so such a node could only refuse the table.

**Test.** `model_of_the_only_table_stays_within_the_memory` in `vlake-query`, an expected failure. It checks the engine's budget, and not the resident set.
