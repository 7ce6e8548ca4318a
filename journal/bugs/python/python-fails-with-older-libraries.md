# Python could not append ordinary frames with an older Polars or PyArrow

**Found by** an independent tester of the clients (a model). It was a regression since 081f52b.

**Symptom.** With Polars 1.31, a time or categorical column raised `OSError`. With PyArrow 16 and 17, a Polars string column
was refused. With PyArrow 16, a map column raised `TypeError`.

**Cause.** The fixes for Polars objects and for repeatable request bodies used three calls that those versions lack or get wrong: the
export of a single Series, the cast of a string view, and the `mask` of `MapArray.from_arrays`. CI had only the newest versions.

**Fix.** A Series is exported by `to_arrow`, a view is copied through Python values where PyArrow cannot cast it, and a null offset marks a null map.

**Cost.** With PyArrow 16 and 17, each Polars string passes through a Python object. Not measured.

**Tests.** `.ci/check-python` runs `test_table.py` and `test_filters.py` again with PyArrow 16.0.0 and Polars 1.31.0.
`test_polars_columns_keep_their_logical_types` is new.
