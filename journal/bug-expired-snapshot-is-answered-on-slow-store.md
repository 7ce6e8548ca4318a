# Without an index node, an expired snapshot is answered on a slow store (open)

- **Found by** an independent tester of searches (a model). [The timeout for a full store](bug-earlier-snapshot-fails-on-full-store.md) caused it. 081f52b answers too.
- **Symptom.** With a retention of 5 s and puts that take 1.5 s, all four searches of an expired snapshot got 200. With puts of 1 s, they got 410.
- **Cause.** From the code: `AGE_READ_TIMEOUT` (1.4 s) cancels the read of the store's time, so none ever completes.
- **No fix was tried.** The read could go on in the background and store its result.
- **Test.** `snapshot_expires_without_an_index_node_on_a_store_with_slow_writes` in `vlake-node`, an expected failure.
