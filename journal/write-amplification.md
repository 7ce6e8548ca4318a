# Bounding write amplification

## Problem

The limit is 25 index bytes written for each byte added. A table of a million rows measured 15.2,
but with at most 12 deltas, merges rewrite a row 9 times at the production size (320,000 commits
between folds). A delta's entry has 16 bits a dimension, so it is up to twice the size of a base
run's. Folds at 8% add 13.5: 2 x 10 + 13.5 = 34.

That leaves 5.75 writes of a delta entry, so 4.75 rewrites.

## Options

- **Fold less often.** Query nodes keep the deltas in RAM, 125 B for each row of a 768-d table at 8%.
  Not built.
- **Drop the fine codes in merges.** It would halve the deltas, but near-duplicates need them. Not built.
- **Allow more deltas** (chosen). A node reads each delta once for each shard that it loads.

Mean rewrites of a row, from a simulation with equal commits:

| Commits between folds | 12 deltas | 24 | 32 | 48 | 64 |
| --- | --- | --- | --- | --- | --- |
| 800 | 2.6 | 1.9 | 1.6 | 1.0 | 0.9 |
| 32,000 | 6.1 | 3.7 | 3.8 | 2.8 | 2.9 |
| 320,000 | 9.2 | 5.3 | 4.4 | 3.7 | 2.9 |
| 2,400,000 | 12.1 | 7.2 | 5.6 | 4.7 | 3.9 |

No fixed limit serves every size, and a small table should not pay for 64. A limit of `c` times the
fourth root of the covered files keeps the rewrites constant.

## Two wrong guesses

**That equal commits are the worst case.** The first version passed with them, and reached 26.6 with
commits of 1 to 20,000 rows. A window of tiny deltas and one large one hardly grows the large one, so
the tiny ones stayed and used up the limit. Rewrites with `c` = 2 and 320,000 commits:

| Commit sizes | Growth of the largest input, by rows | Entropy, by rows | Growth, by rows and files | Entropy, by rows and files (chosen) |
| --- | --- | --- | --- | --- |
| Equal | 4.3 | 4.1 | 4.3 | 4.1 |
| A cycle of 1 to 20,000 | 5.5 | 5.6 | 4.8 | 4.4 |
| Log-uniform, 1 to 100,000 | 6.5 | 5.5 | 4.9 | 4.1 |
| Pareto | 3.6 | 3.7 | 2.8 | 2.8 |

**That a few sizes show the maximum.** The count is a sawtooth, which peaks after each largest merge.
Over all commit counts up to 3 million, its maximum is 4.9 for `c` = 2, 4.1 for 2.5 (chosen) and 4.0
for 3. With the limit held at 96 it returned to 4.9 at 10 million commits, so the limit may reach 192.

## Folds that deletes begin

A tombstone of a day's age began a fold round, in a table of any size. With one delete a day and 30
million new rows, a table of 4 billion would write 130 bytes for each byte added. The age now grows
with the table above 16 million rows. Two million tombstones still begin a round, because every node
holds them in memory, and no shard can be skipped without an index from ids to shards.
