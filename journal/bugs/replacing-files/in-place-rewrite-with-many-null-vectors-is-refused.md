# A rewrite in place of a file with many null vectors was refused

**Found by** an independent tester of replacements (a model). f488cb4 has it too, and 081f52b does not.

**Symptom.** A compacted file has 257 null vectors and the live row of an earlier upsert. A rewrite in place that only adds a column gets 400, and reads of the
overwritten file get 500.

**Cause.** The file has more skipped ids than its record holds, and the old content is gone. So every added row may be a filled one, also the upserted one.

**Fix.** The record of such a file has the sum of the 128-bit hashes of its skipped ids. If the new content at that path has the same count and sum, it has the same skipped ids in some order, and the replacement reads them from it.

**Rejected.** The file's checksums cover blocks of several columns, and equal positions of the null vectors do not show equal ids. A larger record would only move the limit.

**Cost.** Up to 19 bytes in the record. The registration of such a file reads its skipped ids once more, and a rewrite in place three times more. That was not timed. [Other rewrites](in-place-rewrite-with-unknown-skipped-ids-is-refused.md) are still refused.

**Tests.** `test_compacted_upsert_beside_many_null_vectors_can_be_rewritten_in_place` in `python/tests/test_row_matching.py`, which was an expected failure. `test_rewrite_in_place_with_many_null_vectors_returns_no_deleted_id` checks that other ids of the same count do not pass.

A tester timed the digest at S3 latency: a file of 8 million rows of 4 dimensions with 0.1% null vectors registers in 8.6 s, in place of 3.5 s. Its ids are read again, one piece after the other.
