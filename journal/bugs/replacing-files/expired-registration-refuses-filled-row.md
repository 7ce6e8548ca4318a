# An expired change without deletes refused a filled null vector

**Found by** the developers (models), as a limit of [the rule for skipped rows](filled-null-vector-returns-deleted-id.md).

**Symptom.** After a file with null vectors, 200 others are registered, and a delete of another id is folded. Once that registration has expired, a replacement that fills in the vectors gets 400.

**Cause.** A change of over 16 KiB is in a side object, which GC deletes. Its log entry had only the path, so any such change could have been a delete.

**Fix.** The entry marks the side object of an operation that neither deletes nor upserts, and the search for deletes skips it. The mark is a new variant of the payload, because a new field would change each forwarded commit.

**Cost.** 14 bytes in such an entry, in format version 5. The entries of earlier releases have no mark, and [an expired delete](filled-row-is-refused-after-log-window.md) still refuses the call.

**Test.** `test_expired_registration_of_other_files_refuses_no_filled_row` in `python/tests/test_row_matching.py`.
