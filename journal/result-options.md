# Groups, pages and distance limits of a search

## The problem

An independent tester (a model) found that 70% of the top-10 lists of a media table repeated a parent video, and that ten parents needed a `k` above 100 for 40% of the
queries. Paging by a larger `k` repeated a row within five pages for 9% of the queries, and for 35% with `rescore`. A search had no distance limit.

A plain top-10 search had to stay as it was. It now tests three more options, takes the maximum over its candidates' errors, and writes `"next_cursor":null`. None of that allocates, by inspection.

## Groups: filtered searches that exclude the known groups

The coordinator searches for twice the rows that it expects to need, and groups them. While groups are missing, it searches again with the condition `attribute NOT IN (known groups)`.
The owners evaluate that on their attribute columns, so they skip the cells of a known group, and refine none of its rows. With `group_size`, further passes have the condition `IN (incomplete groups)`.

The alternatives were judged on paper.

- **A threshold of the k-th group in the refiner.** It needs one pass. But a row's group is known only from its entry, so all rows of a large near group would be refined. The stop rule is also fitted to the
  ranks of the best `k` rows, and says nothing about the k-th group. The passes inherit the measured recall of filtered searches, and changed no line of the scan.
- **A larger `k` until there are enough groups.** Its cost grows with the largest group, without a limit.

The worst case is a table in which each near group fills a pass: it takes `k` passes. An `exact` search takes 1,000 rows in each pass, because a pass reads all files.
The later passes take the conservative path, because no class has measured filters that exclude a query's own surroundings.

## Pages: the cursor names what was returned

A cursor has the positions of all returned rows, or the values of all returned groups. The next search hides those rows like deleted ones, so the planner counts them and widens its search.

- **The last distance as a watermark** would keep the cursor small. But a row's distance is an estimate in one search and exact in another that rescores it, so a row can pass the watermark twice.
  A row that one page has missed would also be lost for good.
- **A search for `offset + k` rows, less the returned ones.** Its recall counts against the whole prefix, and the rows that it keeps missing would be the true next page.
- **`id NOT IN`** hides another row with the same id, and string ids are long.
- **State on the node** would tie a client to it.

The price is a request that grows with the depth, and so the limit of 20,000 results. The page after it gets 400, because a null cursor would claim that no row remains.

## The distance limit

The search is an ordinary one. It then reads the vectors of the results whose estimates lie within the largest error of any candidate from the limit, which is the bias and 12 deviations.
The limit does not prune the scan. That would make a self-join cheaper, and is the next step for its speed.

`serde_json` can parse a number one unit in the last place off. A limit that equals a returned distance would then exclude that row, so this field is parsed with the standard library.
The crate's `float_roundtrip` feature would slow the parsing of all vectors.

## Measurements

200,000 generated rows of 64 dimensions, in groups of neighboring rows, on one node of a loaded machine. Each line has 40 searches for 10 groups, against NumPy. The times are medians in the server.

| Rows of each group | Without groups: ms | `group_size` 1: row recall | ms | `group_size` 3: row recall | ms |
| --- | --- | --- | --- | --- | --- |
| 10 | 0.5 | 0.993 | 1.3 | 0.995 | 0.7 |
| 1,000 | 0.9 | 0.998 | 7.6 | 0.993 | 6.9 |
| 10,000 | 0.5 | 0.995 | 9.5 | 0.998 | 8.8 |

So the cost stops growing once a group fills a pass, but ten such groups cost 6 to 12 times as much as ten small ones. One large group among small ones costs one further pass.

One query was paged through 11,000 rows on each of the first two tables. The recall of a page against the nearest remaining rows was 0.999. Through Python, the first 100 pages of 10 took 3 to 4 ms each, and
the last pages of 50 took 19 to 28 ms. The last cursor had 15 KB.

[Calls on rows](../docs/performance/rows.md) has the times beside LanceDB's.
