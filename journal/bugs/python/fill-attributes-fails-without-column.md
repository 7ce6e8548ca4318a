# `fill_attributes` failed directly after `set_attributes`

**Found by** an independent tester (a model).

**Symptom.** The documented steps got 400, unless the attribute had a declared type or a value. The test had added a document between them.

**Cause.** Its scan filtered on `IS NULL`, which is refused for an attribute without a column.

**Fix.** An attribute without a type is null in all rows, so its scan has no filter.

**Test.** `test_fill_attributes_creates_the_column` in `python/tests/test_langchain.py`.

**Cost.** None.
