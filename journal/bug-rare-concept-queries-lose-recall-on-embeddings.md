# Open: queries on a rare direction that is no axis have a recall of 0.84 to 0.90

**Found by** an independent tester of the recall fixes (a model).

**Symptom.** 300,000 embeddings of 128 dimensions are searched under `cosine`. Each of 24 random directions is in 20 rows with a weight of 0.5, and a query is an ordinary row plus 1.5 times one of them.
Recall is 0.87 to 0.89 while the status reports 0.998; 081f52b has 0.68. Query weights of 1 and 2 have 0.95 to 0.98, and 0.5 and 3 over 0.99.

The table of [the earlier bug](bug-rare-dimension-queries-lose-recall.md) fails too if it is rotated and the queries have three times the rows' value: 0.84 under `l2`, and 0.90 under `dot`. The monitor raised the first to 0.92.

**Cause.** The missed rows are in cells that the search does not scan. They hardly move their cells' means, and are too near their centroids to be extreme rows. Only the statistics of single axes make
a search scan all cells, and those do not see a direction.

**Failed attempt.** A search already scans more cells if its results lie unusually far above theirs (the *surprise* in `cell_ranks.rs`). That does not tell these queries from others: its median is 3.2 and 1.4
on the two tables, and 3.4 on an ordinary one.

| Check of heavy tails | Embeddings | Rotated table |
| --- | --- | --- |
| As it is | 0.855 | 0.831 |
| With a limit of 1,000 instead of 15 on its factor | 0.855 | 0.831 |
| The same, and three times as sensitive | 0.904 | 0.857 |
| Requiring all cells of the opened clusters | 0.998 | 0.998 |

**State.** The last line is a fix, but it would apply to every query that is far from all rows. A cross-modal search of 3 million rows would scan about twenty times the rows, and the cost would grow with the table.
It was not adopted. A cheaper one needs a description of each cell's unusual rows, and so a new index format. `exact` finds the rows.

**Tests.** `query_on_a_rare_concept_finds_the_embeddings_that_have_it` and `query_in_a_rare_direction_finds_rows_that_are_otherwise_usual` in `vlake-index`, as expected failures.
