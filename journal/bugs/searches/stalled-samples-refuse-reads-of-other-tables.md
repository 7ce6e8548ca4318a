# Samples and listings of a stalled table have no deadline, and block reads of other tables (open)

**Found by** an independent tester (a model).

**Symptom.** While the store stalls the data files of one table, `GET sample` and `GET files` give no response. Four such samples make a large `get` on a healthy table fail with 429.

**Cause.** `sample_reserved_rows` and `list_files` apply a deadline only to `open_snapshot`. A sample holds its reservation of the result budget, which all tables share, while it reads.

**Direction of the fix.** Run both under a `CallTimer`, and declare the size of each read as work. A fixed deadline would refuse calls that succeed today, as it did for [the list of tables](../commits/calls-have-no-deadline.md):
both calls may read all ids of a large file. No fix was tried.

**Tests.** These are expected failures in `vlake-query`: `sample_of_a_stalled_file_fails_within_the_deadline`, `listing_of_a_stalled_file_fails_within_the_deadline` and `stalled_samples_leave_the_memory_for_reads_of_other_tables`.
