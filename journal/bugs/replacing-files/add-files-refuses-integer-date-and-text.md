# `add-files` refused partitions with an integer, a date and a text

**Found by** an independent tester of the fixes of the clients (a model).

**Symptom.** With the undeclared attribute `day`, the directories `day=0`, `day=2024-01-01` and `day=unknown` were refused. Python also stopped after a commit at
`0000-01-01`, `2024-01-01` and a text.

**Cause.** The node checks the types after each file, and [inferred none from integers and dates](text-after-date-partitions-stops-add-files.md). It failed
before it saw the text. Python took a date of the year 0 for text.

**Fix.** The node infers a string from integers and dates. Python knows the year 0.

**Cost.** Python reads the status of the table also for a partitioned directory that fits one commit.

**Tests.** `test_add_files_infers_a_string_from_dates_and_other_partitions` in `python/tests/test_commands.py`, and
`test_partition_attribute_is_inferred_over_all_commits` in `python/tests/test_bulk_load.py`.
