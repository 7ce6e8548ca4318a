# Asyncio calls queued behind a paused node, and some blocked the event loop

**Found by** an independent tester (a model).

**Symptom.** With one of two nodes paused and `timeout=1`, 1,500 calls took 12 s. LangChain's relevance search froze the loop for the whole pause, and a search of 5,000 vectors for 0.5 s.

**Cause.** A call chose its node before it waited for one of 64 connections, and then spent a whole timeout there. LangChain calls `_select_relevance_score_fn`, which reads the status, on the loop. Results were converted on the loop.

**Fix.** When an attempt times out and the node has answered nothing in its second half, the calls that chose the node before fail without a request and go to the next one. That also covers the wait for the upload window. The relevance search runs in the executor, and so does the conversion of over 5,000 rows.

**Options that were dropped.** A timeout on the wait itself would fail a long queue before a healthy node.

**Cost.** With one node, the waiting calls begin their `retry_timeout` sooner.

**Tests.** `test_calls_that_wait_for_a_silent_node_go_to_the_next_after_one_timeout` and `test_relevance_search_sends_no_request_on_the_event_loop`.
