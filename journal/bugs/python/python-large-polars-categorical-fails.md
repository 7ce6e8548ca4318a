# A large Polars frame with a Categorical column raised an Arrow error

**Found by** an independent tester of the clients and input files (a model).

**Symptom.** `array_take` has no kernel for string views.

**Cause.** The split cast a dictionary of views to strings in one step, and missed the views in fixed-size lists and maps.

**Fix.** The normalization of a request converts the dictionary first, and visits every nested type.

**Cost.** None.

**Tests.** `test_polars_views_and_categories_are_split` in `python/tests/test_resumption.py`.
