# A late request of a stopped `ingest` duplicated rows

**Found by** an independent tester of the clients and connectors (a model), as a lead.

**Symptom.** A load stopped while its first batch was on its way to the node, and a run with one more file loaded all rows. The late request then
committed its rows again.

**Cause.** The new run only read whether the stopped load had a commit.

**Fix.** It commits an empty delete under the key of that load's first batch, which no other batch precedes. Either that fails, and the run is
refused, or the late request does.

**Cost.** One commit for each such load, whose key is then unusable.

**Tests.** `test_late_request_of_a_stopped_ingest_duplicates_no_row` in `python/tests/test_commands.py`.

**Superseded.** [Loads in the log](../../loads.md) have replaced this fix, and the tests of its mechanism.
