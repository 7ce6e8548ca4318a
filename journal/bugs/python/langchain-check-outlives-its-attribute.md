# A LangChain filter missed a document after its attribute had returned

**Found by** an independent tester (a model).

**Symptom.** An attribute was removed, a document was added, and the attribute was added again. A store that had made no call meanwhile searched by it, and missed that document.

**Cause.** The store remembered by name that no document had the key in its JSON, and forgot that only if it saw a status without the attribute.

**Fix.** The status has `attribute_ids`, and a check holds for one id.

**Failed attempt.** To avoid a new field, a check first held for one generation, on the guess that a new attribute is pending until the next one. A second tester showed that it is not pending if no indexed row has its column.
That version even missed the store's own documents, which the old code had noticed.

**Cost.** None.

**Test.** `test_filter_is_checked_again_after_its_attribute_has_returned`.
