# An update shifted or truncated times

**Found by** several independent testers (models).

**Symptom.** `2025-06-01T00:00:00` became 07:00 UTC in a column of the zone America/Los_Angeles, while an upsert and a filter read it as UTC. `9999-12-31T23:59:59.999999` lost its microseconds in a column of
milliseconds. `"1PT5S"` became 15 s, and `"12345"` a time.

**Cause.** Updates parsed with Arrow's cast, a second and more lenient parser than that of filters. The test for truncation compared two casts to nanoseconds, which are both null outside the years 1678 to 2262.

**Fix.** `schema/temporal.rs` has the inverse of each of its formatters, on `vlake_filter::parse_timestamp`. They return nanoseconds in 128 bits, and a type holds a value only if its unit divides them.
Otherwise the value gets a finer unit, or is refused. See [column-types.md](../../column-types.md).

**Tests.** `test_update_keeps_a_value_that_the_stored_type_would_change`, `test_update_refuses_a_value_that_would_turn_its_column_into_text` and `test_all_writes_and_reads_agree` in `python/tests/test_value_round_trips.py`.

**Cost.** Forms that only Arrow's cast took, such as a zone's name after the time, are refused.
