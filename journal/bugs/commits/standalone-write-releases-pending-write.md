# A write of a standalone node releases another node's pending write (open)

**Found by** a model, as a lead.

**Symptom.** A large write waits for the index. A write through a node that is not its peer makes those rows visible at once, and searches are slow until they are indexed.
No answer is wrong.

**Cause.** A committer [releases each pending write](pending-upsert-commits-after-503.md) for which no peer reports an open call. A standalone node has no peers.

**No fix was tried.** A lease in the store would outlive a killed node, and its write could then take effect after a later one.

**Test.** `write_of_a_node_without_peers_leaves_the_write_of_an_open_call_pending`, which is expected to fail.
