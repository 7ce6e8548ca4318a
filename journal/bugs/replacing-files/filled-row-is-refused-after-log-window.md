# A filled null vector is refused once the log no longer shows the deletes (open)

**Found by** the developers (models), as the limit of [a fix](filled-null-vector-returns-deleted-id.md).

**Symptom.** A replacement fills in a null vector. It gets 400 if a later delete is over 50,000 commits old, or had over 16 KiB and has expired. A purge lists such a file from 5,000 commits on. A compaction that fills nothing is not affected.

**Cause.** No deletion vector has a skipped row, so only the log has the ids of retired tombstones.

**Why it is open.** [Expired changes of other kinds](expired-registration-refuses-filled-row.md) no longer count. For the rest:

| Option | Result |
| --- | --- |
| Skip the log if only compactions have retired | Built, and removed: its test passed without it. My guess that a removed file raises `retired_file_id_end` was wrong, since only deleted rows do |
| Read all entries | Not built. With 32 reads of 20 ms in flight, a million take a computed 10 minutes, and one expired delete still refuses the call |
| Keep the side objects of deletes | Not built. They would grow without bound, and still need those reads |
| Record the deleted skipped rows when their tombstones retire | Not built, and the only one that ends the limit. Each fold would read the ids of such files, and change their records |

**Test.** `test_null_vector_can_be_filled_after_an_expired_delete_of_other_ids` in `python/tests/test_row_matching.py` is an expected failure.
