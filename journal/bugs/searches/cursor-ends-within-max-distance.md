# A cursor ended while rows within `max_distance` remained

**Found by** an independent tester (a model).

**Symptom.** With `k` = 1, 10 to 14 of 300 cursors ended with an empty page, before a row that a plain search found.

**Cause.** The codes had put a row just beyond the limit before the last one within it. Its exact distance removed it, and an empty page counted as the end. The passes of a grouped search had the same rule.

**Fix.** Only a row that is certainly beyond the limit, or a short result, ends a search. If all rows were removed without that, the search is repeated without them, for four times as many. After 10,000 such rows it scans exactly.

**Rejected.** Searching for at least 10 rows only makes it rarer, and fails on copies. Adding the removed rows to the cursor returns empty pages, and uses up the cursor's size.

**Cost.** One more search for such a page. A page also reads its undecided rows twice.

**Test.** `pages_go_on_after_a_whole_page_just_beyond_max_distance`.
