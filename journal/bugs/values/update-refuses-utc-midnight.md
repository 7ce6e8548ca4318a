# An update of a date with midnight in UTC was refused

**Found by** an independent tester (a model).

**Symptom.** `2025-01-01T00:00:00.000Z`, as JavaScript serializes a date, got 400 since the exact parser. Without `Z` it was accepted.

**Cause.** `parse_date` took no offset.

**Fix.** It takes `Z` and an offset of zero. Other offsets stay refused, because their local day and their day in UTC can differ.

**Test.** `test_date_takes_only_midnight_in_utc` in `python/tests/test_value_round_trips.py`.

**Cost.** None.
