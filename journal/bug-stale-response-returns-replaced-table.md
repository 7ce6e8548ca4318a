# A stale response brings back an Iceberg table that a sync has replaced (open)

**Found by** an independent tester of the fixes of the clients (a model).

**Symptom.** A and then B are written, and the first sync finds A. B gets A's name and is synced. A stale response for A is applied, and searches return A's
rows until the next current response. That can recur until a commit of B is synced.

**Regression** of [keeping a source restorable](bug-stale-response-of-unseen-table-blocks-follower.md). f488cb4 refuses the response, and 081f52b applies it.

**Cause, and why no rule fixes both.** The responses A, B, A (stale) and all files equal those of A, B (stale), A, where B was dropped before the staged A got
the name. A refusal of the last response keeps B's dropped rows there until A has a commit, which is worse. So that change stays.

**Remedy.** Commit to B after the rename, or stage it after the first sync.

**Test.** `test_stale_response_does_not_undo_the_swap_of_a_table_staged_before_the_first_sync[False]` in `python/tests/test_sync_iceberg.py` is an expected failure.
