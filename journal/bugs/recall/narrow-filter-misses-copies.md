# Under `dot`, a filtered search missed all matching copies of its query

**Found by** an independent tester of searches (a model). On fully indexed unit rows with a large common offset and 25,000 or 50,000 copies of the query's row, a filter that matched only later copies had a recall
of 0.00 to 0.46.

**Cause.** [The fix for groups of near-duplicates](dot-search-misses-group-of-near-duplicates.md) took two shortcuts in a cluster's further segments, and both assumed that the search sees the earlier copies.

- The first of adjacent cells with the same score stood for the others, even if the filter had excluded it. No cell was then required.
- A segment of nothing but copies was skipped if the last two results tied, even if those were copies of a farther row.

**Fix.** A round with a filter takes neither shortcut. It scans each cell with a match whose mean may reach the k-th key. Searches without a filter, formats and messages did not change.

**Cost.** Under every metric, a filtered search near a row with more copies than a segment holds may scan all those that match. The time was not measured.

**Tests.** `filtered_dot_search_finds_copies_in_further_segments` and `filtered_dot_search_finds_copies_in_further_segments_if_farther_rows_tie` in `vlake-index`. Their recall rose from 0.60 and 0.42 to 1.00.
