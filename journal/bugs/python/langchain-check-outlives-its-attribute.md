# A LangChain filter missed a document after its attribute had returned

**Found by** an independent tester (a model).

**Symptom.** An attribute was removed, a document was added, and the attribute was added again. A store that had made no call meanwhile searched by it, and missed that document.

**Cause.** The store remembered by name that no document had the key in its JSON, and forgot that only if it saw a status without the attribute.

**Fix.** The status has no id of an attribute, but a new attribute is pending until the next generation. So a check holds for one generation, and for one snapshot while the attribute is not indexed.

**Cost.** One more scan of the documents without the attribute after each rebuild, and after each commit until it is indexed. It was not timed.

**Test.** `test_filter_is_checked_again_after_its_attribute_has_returned`.
