# A write beside concurrent row changes can miss its deadline (open)

**Found by** the simulator, in the [final check](../../final-check-0.5.md#the-simulator): 2 of 5,000 seeds with `--row-changes`.

**Symptom.** With the seed 951003740, a write on a healthy node got 503 after 2.9 s. With 951003710, a row change exceeded the simulated client's timeout of 6 s.

The causes were not traced, and no fix was tried.

**Test.** `write_beside_row_changes_commits_within_the_deadline` is an expected failure.
