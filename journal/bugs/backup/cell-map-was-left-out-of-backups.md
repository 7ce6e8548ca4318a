# Every backup left out the cell map, and could not be activated

**Found by** a new test of backups on Azurite, the first that backed up a table of over 16 clusters.

**Symptom.** The backup succeeded, and named the intact `.cell-map` object in `damaged_paths`. `vlake activate` on the copy then failed, because the object was missing.

**Cause.** A backup checks an object without knowing its kind, as a sequence of envelopes. The cell map had the size of each part outside any envelope.

**Fix.** Each size has an envelope of its own.

**Test.** `python/tests/test_indexed_backup.py`.
