# The upgrade's survey of old files exceeded the memory limit

**Found by** an independent tester of the fixes to backups (a model).

**Symptom.** An index node with a limit of 128 MiB peaked at 217 MiB on 32 files of 0.1.0, each with a text page of 8 MB.

**Cause.** It decoded 16 files at once, outside every budget, and held the records of 4,096.

**Fix.** A survey reserves its footer and pages from the budget for writes, of which all surveys together take a quarter. One that meets a larger page starts again
with more, and then runs alone. Records are read 128 at a time.

**Cost.** A page that exceeds that budget and an eighth of the indexer's memory is not read. The table then accepts no attributes until a larger index node runs, and
the log says so.

**Tests.** `columns_of_old_files_are_read_within_the_memory_for_writes` in `vlake-node`, and `survey_reserves_the_memory_of_a_large_page_or_refuses_the_file` in `vlake-table`.
