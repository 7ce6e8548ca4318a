# `ingest` refuses a partition whose file begins like that of a running load (open)

**Found by** an independent tester (a model). 6ef9239c does not have it.

**Symptom.** `day=1` and `day=2` share their first 200 of 2,000 rows. While one loads, the other is refused as a rerun. With its own `--idempotency-key` it is not compared.

**Cause.** A rerun with other partition columns used to repeat its rows, so one fingerprint of a file now omits the partitions. It covers only the first 256 KiB. That fix stays, because repeated rows are worse than a refusal.

**Direction.** Add the file's size and footer to that fingerprint. No fix was tried.

**Test.** `test_ingest_loads_a_partition_that_begins_like_an_unfinished_load` in `python/tests/test_commands.py` is an expected failure.
