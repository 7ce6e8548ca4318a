# A partial copy of a registered file blocks backups to an encrypted bucket (open)

**Found by** the developers (models), as the limit of [a fix](partial-copy-blocks-backups.md).

**Symptom.** Too few of MinIO's drives hold the copy. Backups get 503 until it is deleted.

**Cause.** An encrypted object's ETag does not follow from its content, so the backup cannot tell its copy from a foreign file.

**Why it is open.** That entry has two rejected rules, each of which can destroy a foreign file. Recording the ETag of each upload was not tried, and would miss an upload that a crash has interrupted.

**Test.** `backup_replaces_its_unreadable_copy_on_a_store_without_content_etags` in `vlake-node` is an expected failure.
