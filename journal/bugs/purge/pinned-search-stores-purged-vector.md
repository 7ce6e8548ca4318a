# A search by id on an earlier snapshot stores a purged vector again (fixed)

- **Found by** an independent tester of the search paths (a model).
- **Symptom.** 200 rows are deleted and purged. While the purge waits for the retention, a client searches by their ids on a snapshot from before the delete, and the table is rebuilt.
  When the purge is `done`, the new generation's `.ground-truth` object has all 200 vectors, and its `.class-samples` object 41 of them.
  The documents warn of this only for a client that sends an erased vector, and this one has sent only ids.
- **Cause.** Such a search is sampled like any other. A `TrafficReport` does not name the purge of its searches' snapshots, and `accept_report` checks only the head. The way into the ground truth was not traced.
- **No fix was tried.** No search should be sampled whose snapshot is older than the table's latest purge.
- **Test.** `test_search_by_id_on_an_earlier_snapshot_stores_no_purged_vector` in `python/tests/test_class_objects.py`, an expected failure.

**Fix.** No search is sampled whose snapshot has another purge than the head. Its test is no longer an expected failure.
