# The advised conversion of an export rounded large ids

**Found by** an independent tester (a model). It was a gap in the [fix for written results](../python/written-result-overwrites-columns.md).

**Symptom.** With jq 1.6, the ids 1541815603606036481 and 1541815603606036482 became one, and `ingest` succeeded.

**Cause.** The docs and the error of `ingest` advised a `jq` command, and jq before 1.7 holds each number as a float64.

**Fix.** The error has a Python command, which keeps integers of any size.

**Cost.** The conversion needs Python 3.

**Test.** `test_ingest_of_an_export_is_refused_with_its_conversion` in `python/tests/test_written_results.py` runs the advised command on ids above 2^60.
