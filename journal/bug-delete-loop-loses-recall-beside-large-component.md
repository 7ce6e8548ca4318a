# Open: a loop that deletes its results has a recall of 0.93 on one table

**Found by** the recall property test, in a fresh range of seeds at ten times its usual size.

**Symptom.** Seed 70033 has 218,000 rows of 384 dimensions under `l2`, with norms over two orders of magnitude and one discrete component that is 10,000 times larger than the others. One query whose results
are deleted 300 times has a mean recall of 0.933. The table's seven other classes have over 0.99.

```sh
VLAKE_RECALL_SCALE=10 VLAKE_RECALL_SEEDS=70033..70034 cargo test -p vlake-node --test recall random_distributions -- --nocapture
```

**Cause.** Not examined. These searches scan more rows than the table has, so the loss is probably in the scan bound or in the window of the rescoring, and not in the choice of cells. One row that
stays behind for 200 steps would explain the figure.

**State.** No fix has been tried. It was seen in one run, and has no test in CI yet.
