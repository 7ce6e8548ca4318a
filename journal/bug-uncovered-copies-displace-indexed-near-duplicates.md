# Uncovered copies displace indexed near-duplicates (open)

**Found by** an independent tester of the core's fixes (a model). 081f52b and f488cb4 have it too.

**Symptom.** Under `dot`, 10 indexed rows differ from the query by 1e-6 to 1e-4, relatively, and 10 copies of a near-duplicate are appended. Recall@10 is 0.6 to 0.7
until a delta covers them, and then 1.0.

**Cause.** By the tester's reading of the code, [the check for copies](bug-uncovered-copies-displace-indexed-copies.md) is incomplete. `list_copy_groups` needs equal
estimates, but rows with almost equal codes share their error too. `has_precise_group` counts the uncovered copies once.

**Why it is open.** It was found too late to try a fix. The cause suggests grouping rows with almost equal codes, or counting each uncovered copy. Both would
rescore more searches.

**Test.** `test_indexed_near_duplicates_are_ordered_against_uncovered_copies` in `python/tests/test_recall.py` is an expected failure. It is not strict, because it
depends on the training.
