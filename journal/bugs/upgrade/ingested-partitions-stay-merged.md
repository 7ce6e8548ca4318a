# Partitions that an earlier `ingest` has converted to one integer stay merged (open)

**Found by** a review of the known bugs (a model).

**Symptom.** An earlier release ingested `tenant=1234` and `tenant=01234` into an inferred integer attribute. `tenant = 1234` matches the rows of both, also after the upgrade.

**Cause.** `ingest` wrote the integer into a data file of the table, and recorded no path.

**Why no fix is possible.** The store is byte for byte one that an ingest of the same rows from `tenant=1234` alone writes, for which that answer is right.
[Registered files](upgraded-attribute-merges-partitions.md) keep their paths, and the upgrade separates them.

**Test.** `test_upgrade_separates_the_ingested_partitions_that_an_earlier_release_has_merged` in `python/tests/test_format_fixture.py`, an expected failure.
