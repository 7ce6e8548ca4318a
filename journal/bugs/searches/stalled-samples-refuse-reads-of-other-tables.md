# Samples and listings of a stalled table had no deadline, and blocked reads of other tables

**Found by** an independent tester (a model).

**Symptom.** While the store stalled the data files of one table, `GET sample` and `GET files` gave no response. Four such samples made a large `get` on a healthy table fail with 429.

**Cause.** `sample_reserved_rows` and `list_files` applied a deadline only to `open_snapshot`. A sample holds its reservation of the result budget, which all tables share, while it reads.

**Fix.** Both have an [inactivity timeout](../../inactivity-timeout.md). A fixed deadline would refuse calls that read all ids of a large file.

**Cost.** A stalled sample still holds its memory for 2.9 s.

**Tests.** In `vlake-query`: `sample_of_a_stalled_file_fails_within_the_deadline`, `listing_of_a_stalled_file_fails_within_the_deadline` and `stalled_samples_leave_the_memory_for_reads_of_other_tables`.
