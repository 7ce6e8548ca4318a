# A batch of a crafted checkpoint could exceed the memory limit

**Found by** a developer (a model), while bounding the pages of a sync.

**Symptom.** A Parquet file whose 1,024 rows repeat one dictionary value of 32 KiB decoded to 32 MiB under a budget of 4 MiB. So could one very long list. It applied to Delta checkpoints and to Iceberg's position deletes.

**Cause.** The library's Arrow reader builds a whole batch before the sync can measure it.

**Fix.** When a column chunk arrives, the page reader of `vlake-table` walks its levels and values without copying them, and finds the size of its largest batch. The sync reserves that with the chunk, or gets 413.

**Rejected.** A bound from the page headers would refuse ordinary files: a page's size times the batch size is 1 GiB for a dictionary of 1 MiB. So would the longest value times the batch size, for one long value among millions.

**Cost.** The pages of strings and lists are decompressed twice. That time was not measured.

**Tests.** `copies_of_a_dictionary_value_stay_within_the_memory_budget`, `list_above_the_memory_budget_is_refused` and `many_copies_of_a_short_value_beside_a_long_one_are_read` in `vlake-sync`.
