# A filter on a new attribute is refused until a rebuild

**Open.** No fix was tried.

- **Found by** a comparison of the documents with the promise that rebuilds never block queries (a model).
- **Symptom.** After an attribute is added to an indexed table, or after an upgrade from 0.1.0, a filter is refused until the next generation, unless the search is `exact`.
- **Cause.** The index lacks the values, and `criteria.rs` refuses in place of reading the data files.
- **A possible fix.** Answer such a search by the exact scan. On a large table, ordinary traffic would then overload every query node, so it needs admission like that of `exact`.
- **Test.** `test_filter_on_a_new_attribute_works_before_the_rebuild`, an expected failure.
