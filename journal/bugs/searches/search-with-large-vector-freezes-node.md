# A search with large finite values never ended

**Found by** an independent tester of load and limits (a model), in two ways.

**Symptom.** On an `l2` table with near-duplicates, a query with components of about 1e21 left its thread in an infinite loop, and a few
of them froze the node. An append in which 30% of the rows had components of 1e25 did the same to all background threads, because
calibration uses stored rows as queries. No table was indexed after that, also after a restart.

**Cause.** Coordinates are clamped, so estimates stay finite. But an entry that keeps its row's vector is scored exactly in `f64`, and that score
became minus infinity as an `f32` key. Ten such keys made it the next round's threshold. `refine_hits` marks each hit that it has taken with a
bound of minus infinity, and then keeps the hits that reach the threshold, so the list never shrank.

**Fix.** Keys are clamped to finite values, and `Hits::retain_at_least` drops the taken hits at any threshold. Nothing stored changes, so tables
that have such rows are indexed and searched again.

**Cost.** Two comparisons for each refined row.

**Tests.** `search_ends_with_k_rows_for_extreme_rows_and_queries` in `vlake-index` trains, encodes and searches 150 seeded tables with values from
1e-43 to `f32::MAX`, under all metrics and precisions. It fails without the fix, and found no other such loop.
`taken_hits_are_dropped_at_any_threshold` is in `vlake-vector`.
