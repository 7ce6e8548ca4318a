# Python stored masked arrays of timestamps as integers

**Found by** an independent tester of the fixes of the clients (a model).

**Symptom.** A list or a Series of masked `datetime64[ns]` or `timedelta64[ns]` arrays was stored as int64, and one of float32 vectors as float64.
uint64 values above 2^63 were refused.

**Cause.** `tolist` applied the mask, and dropped the NumPy type. The [fix for pandas columns](python-pandas-columns-bypass-value-checks.md) extended that to Series.

**Fix.** An array without masked elements becomes a plain array, and any other a list of NumPy scalars and `None`.

**Cost.** An array with masked elements is converted element by element.

**Tests.** `test_masked_arrays_keep_their_type` in `python/tests/test_values.py`.
