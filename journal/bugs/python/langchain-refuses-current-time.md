# LangChain's `add_documents` refused `current_time`

**Found by** an independent tester (a model).

**Symptom.** `TimeWeightedVectorStoreRetriever` passes that argument on to its store, which had begun to refuse unknown arguments.

**Cause.** The retriever does not remove the argument after it has applied it.

**Fix.** `add_texts` ignores it. The retriever itself was not run.

**Test.** `test_each_argument_is_applied_or_refused` in `python/tests/test_langchain.py`.

**Cost.** None.
