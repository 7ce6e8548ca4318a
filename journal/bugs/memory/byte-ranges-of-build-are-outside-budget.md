# A build's byte ranges are outside the memory budgets (no excess shown)

**Found by** an independent review (a model), from reading.

**Cause.** During training, each index node holds one byte range for each branch of each partition of the sample.

**Measurement.** No such table was built. The real plan for 768 dimensions gave the counts, and a process decoded that many markers. The last row is ten times the size of a tenth of them.

| Rows | A task's buffer, MiB | Partitions | Branches | Resident, MiB | One model, MiB |
| --- | --- | --- | --- | --- | --- |
| 4 billion | 660 | 3,083 | 1,414 | 67 | 1,886 |
| 4 billion | 110 | 18,496 | 1,414 | 401 | 1,886 |
| 40 billion | 660 | 30,826 | 4,472 | 2,106 | 18,863 |
| 40 billion | 110 | 184,957 | 4,472 | 12,630 | 18,863 |

**Not changed.** A rebuild holds three models, and a node whose budgets fit those leaves at least 0.6 of one outside them. Only the last row exceeds that, and only on
the smallest such node. Smaller buffers make the ranges grow in proportion. There is no test.
