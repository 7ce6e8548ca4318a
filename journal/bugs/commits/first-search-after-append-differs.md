# The first search after another node's append omitted the row that equals the query

- **Found by** a model that read the code, and by an independent tester of histories (a model). 081f52b omits the row in every search.
- **Symptom.** Near-duplicates of an indexed row were appended, and a node learned of that commit only during a search. 30 of 30 such searches omitted the row at distance 0.
  The same search, pinned to the returned snapshot, had it first.
- **Cause.** `search_fresh_head` reused the final answer on the cached head, and merged the rows of the new files into it. That skipped
  [the check](../recall/appended-near-duplicates-hide-indexed-row.md) which orders the index's estimates against uncovered rows.
- **Fix.** It reuses the candidates with their estimates, adds those of the new files, and then selects the results as every search does.
- **Cost.** That check's rescoring begins after the freshness probe, and no longer overlaps it.
- **Test.** `search_on_a_stale_head_orders_an_indexed_row_among_its_appended_near_duplicates` in `vlake-query`.
