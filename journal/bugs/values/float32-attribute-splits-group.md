# Equal values of a `float32` attribute formed two groups

**Found by** an independent tester (a model).

**Symptom.** One row had `rating` 4.1 from a Parquet float, and one from a JSON append. `rating = 4.1` counted both, but `group_by` returned them as two groups and omitted a real one.

**Cause.** A JSON append stores 64 bits. Filters accept both roundings of a literal, while groups compared the stored bits.

**Fix.** The key of a group is the nearest float32, and the filters of later passes and pages cover all floats that round to it. A finite value beyond the range of float32 is its own key.

**Rejected.** Joining a float32 only with its shortest digits: 1234567.89 from JSON and from a Parquet float would still be two groups. Rounding at the write would change what `get` returns, and not help stored rows.

**Test.** `test_equal_values_of_a_float32_attribute_are_one_group` in `python/tests/test_value_round_trips.py`.

**Cost.** Two values that differ only beyond 32 bits are one group. Declare the attribute as `float64` to separate them.
