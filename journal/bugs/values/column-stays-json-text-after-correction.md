# A column stays JSON text in Arrow scans after its one odd value is corrected (open)

**Found by** two independent testers (models), as a lead.

**Symptom.** A column of strings gets one number, which is then corrected. An Arrow scan still returns the column as `arrow.json`, also after a purge. The values are right.

**Cause.** The catalog's summary of a column only grows, and a scan's schema follows from it.

**Not fixed.** An update now refuses such a value where other rows would lose their type, which leaves only numbers, strings and booleans ([column-types.md](../../column-types.md)).
A fix needs a survey of the live rows of all files and a new revision of the summary, as a change of the attributes has. A purge could do that with the existing `ReplaceColumns`. That was designed and not built:
the operation needs a moment without an append, abandons a running build, and gives 503 to each write that overlaps it. Each purge of a table with a mixed column would also read that column of many files.
An update of such a column no longer [turns its text into strings](json-text-through-pandas-becomes-string.md), apart from numbers and booleans.

**Test.** `test_scan_type_recovers_after_a_value_is_corrected` in `python/tests/test_value_round_trips.py` is a strict expected failure.
