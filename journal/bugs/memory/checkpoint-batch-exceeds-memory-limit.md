# A batch of a crafted checkpoint can exceed the memory limit (open)

**Found by** a developer (a model), while bounding the pages of a sync.

**Symptom.** A Parquet file whose 1,024 rows repeat one dictionary value of 32 KiB decodes to 32 MiB under a budget of 4 MiB. It applies to Delta checkpoints and to Iceberg's position deletes.

**Cause.** The library's Arrow reader builds a whole batch before the sync can measure it.

**Not fixed.** A bound from the page headers would refuse ordinary files: a page's size times the batch size is 1 GiB for a dictionary of 1 MiB. The next attempt should
decode with the page reader of `vlake-table`, which charges its output.

**Test.** `copies_of_a_dictionary_value_stay_within_the_memory_budget` in `vlake-sync`, an expected failure.
