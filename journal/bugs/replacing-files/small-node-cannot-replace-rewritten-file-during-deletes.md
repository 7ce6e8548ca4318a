# A small node cannot replace a large rewritten file during constant deletes (open)

**Found by** an independent tester (a model).

**Symptom.** A file of a million rows is rewritten in place, and the node has under 64 bytes a row for writes. The replacement can get 503.

**Cause.** It has only a filter of the file's ids, and each false positive repeats the comparison.

**Why it is open.** [Two fixes](rewritten-file-starves-during-upserts.md) rule out false positives with exact hashes, which such a node cannot hold.

**Test.** `filter_of_a_million_ids_matches_no_large_delete_of_other_ids` in `vlake-catalog` is an expected failure.
