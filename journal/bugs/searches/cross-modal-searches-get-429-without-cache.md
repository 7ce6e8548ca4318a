# Cross-modal searches get 429 on a node that cannot cache the index (open)

- **Found by** an independent tester of the recall fixes (a model).
- **Symptom.** A node of 512 MiB without a disk cache served 500,000 x 768 with S3's latency. With four clients, three quarters of the cross-modal searches got 429. 081f52b answered all.
- **Cause.** Since [the fix for rare directions](../recall/rare-concept-queries-lose-recall-on-embeddings.md), such a search scans most of the index. Concurrent ones read it separately, and share the read buffers.
- **No fix was tried.** Reading less brings back the wrong answers, and a longer queue breaks the deadline. The searches would have to share one pass over the index, as `exact` ones do over the data files.
- **Test.** `concurrent_cross_modal_searches_succeed_on_a_node_that_cannot_cache_the_index` in `vlake-query`, an expected failure. Its table is so small that other queries read all of it too.
