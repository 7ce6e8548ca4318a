# Drives that fail with `ENOTDIR` make a search stale for a second (open)

**Found by** a developer (a model), in [a test that failed now and then](minio-tests-fail-intermittently.md).

**Symptom.** A file took the place of most drives' directories. A node that had not read the last entry returned the head before it.

**Cause.** Until its next check of the drives, MinIO takes `ENOTDIR` for an absent object, and answers `NoSuchKey`. After that check, it answers a listing with an empty page. A probe's read and its listing can lie on the two sides of the check.

**Why no fix is possible.** Take one history in which entry N + 1 was never written, and one in which it was acknowledged and its drives then failed. A node that no peer has told gets `NoSuchKey` and an empty listing in both.
In the first, it must answer. Only a further request could differ:

| Request | Why it fails |
| --- | --- |
| Read entry N too | It shows the failure only if both keys are in one erasure set. It is also one more request for each search |
| Read again after MinIO's next check | Each search would wait for a second |
| A second object for each commit | The drives of its set can deny it in the same way, and each commit and probe would take more requests |

**Test.** `read_is_not_stale_while_the_drives_deny_the_last_entry`, an expected failure on a mock.
