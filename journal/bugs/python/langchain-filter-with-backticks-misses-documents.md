# A LangChain filter with backticks or comments missed earlier documents

**Found by** an independent tester (a model).

**Symptom.** A delete by ``` `user-id` = 'a' ``` left a document that had this key only in its JSON.

**Cause.** The [check](langchain-filter-misses-earlier-documents.md) had a tokenizer of its own, which knew neither backticks nor comments.

**Fix.** It has no tokenizer. It checks each attribute whose name is a word anywhere in the filter.

**Test.** `test_delete_is_refused_under_each_spelling_of_an_unfilled_attribute` in `python/tests/test_langchain.py`.

**Cost.** A string that has an attribute's name also starts its check, and is refused until `fill_attributes` has run.
