# Paging with NOT IN lost recall

**Found by** an independent tester of searches (a model).

**Symptom.** A client that excluded the ids of all earlier pages had a recall of 0.91 to 0.92 on page 100 of a million rows. The monitor did not react.

**Cause.** A row that one page misses stays among the nearest matches, and the same query misses it again. The search allowed for that only among deleted rows. The monitor measured a search whose filter
exceeded 1 KiB without its filter.

**Fix.** Rows that a filter singles out count as deleted rows do: they widen the scan bound, and five of them raise the targets as one deleted row does. Their number is the larger of two estimates.

- The single values that the filter excludes. This also holds beside a selective condition, where no sample could show them.
- The matches that the cells next to the query lack, if the clusters around them mostly match. This covers an attribute that a client sets on the rows that it has seen.
  With the first estimate turned off, the test below has 0.985 on 1.2 million rows.

The monitor keeps filters of any length, and counts their size against its memory.

**Failed attempts.** At the full weight of a deleted row, page 100 scanned 790,000 of a million rows, for the same recall of 1. Without the condition on the surrounding clusters, a filter that excludes half of the topics scanned six times the rows.

**Since then,** a search [counts the excluded ids that it meets](../../list-filters.md), and the first estimate applies only to other lists.

**Cost.** 1,000 excluded ids make a search scan about five times the cells, also if they are not near the query.
The cost of a page grows more slowly than its filter: pages 10, 50 and 100 scanned 100,000, 220,000 and 400,000 rows, in 9, 18 and 18 ms of CPU time for each search. The lookup of the excluded ids
took about a sixth of that. The tester's 25,600 searches therefore take about two minutes on four cores. If they take longer, the node closes the script's idle connection, as it does after 120 s,
and the script's last status call fails with exit code 2. The recall on page 100 was 1 in three such runs, in one that passed, and in one without that call.

**Tests.** `recall_holds_on_the_last_of_many_pages_that_exclude_the_earlier_results` in `vlake-index` has 0.955 without the fix and 1 with it.
`monitor_samples_whole_batches_searches_by_id_and_long_filters` is in `vlake-query`.
