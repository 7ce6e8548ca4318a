# Proofs of the store that do not grow with the square of the nodes

**Problem.** Each pair of nodes ran its own [proof of the shared store](store-copies.md), of five requests. 130 nodes that start at once have 8,385 pairs, and both
ends could start one. A [run of 200 processes](scale-run.md#200-nodes-as-processes) never became ready and left 30,697 challenges, each of which every node then tried to delete.

## Proofs

Using the same store is an equivalence relation, so a spanning tree of proofs shows as much as all pairs.

| Option | Verdict |
| --- | --- |
| One challenge for each process, which all peers read | It lacks the write in the other direction, so a continuous copy passes. With one response for each peer it is quadratic again |
| A proven peer sends the list of its own proven peers | Sound, but each answer grows with the cluster, and it needs one more call. Not built |
| A group id: the lowest incarnation among the linked processes | Chosen. It is 8 bytes in the identity and in the ping, and reaches a process only through a proof or a ping |

Three rules keep the count low. Each was needed on paper; they were measured together.

- A node starts one proof at a time, and its other checks then ask again. It waits at most 400 ms for that proof, or a peer whose store hangs would keep it from all others.
- A member leaves the proof to a process that is joining. All members ping a dead node's address, so each would otherwise prove itself to the successor.
- The checks of a join go on after its timeout, and a proof that times out deletes its challenge. Both used to be cancelled, and left the object.

| 130 nodes in simulated time, with S3 latency | Proofs |
| --- | --- |
| All start at once | 411 |
| One restarts | 1 |

The least possible counts are 129 and 1. A proof still needs a new write in each direction, and the tests with continuous copies pass unchanged. One assumption is new: a running process
keeps its store. If its endpoint is redirected to a copy, it links the nodes of both. Before, it would have served both, but they would not have called each other.

## Other costs

| Cost | Finding |
| --- | --- |
| Expired heartbeats and challenges | Every node deleted each, one after the other, inside its heartbeat's timeout of 5 s. Now the live node with the lowest address deletes up to 32 in a round, at once |
| Pings | A node sends 20 a second in a cluster of any size, which a test checks at 200 nodes. Unchanged |
| Announcements | A change of state, and a commit, is one message to each node. Unchanged |
| Heartbeats | One put and one listing for each node in 5 s. The listing has two objects for each node, so its bytes are quadratic: 7,000 entries a second at 130 nodes. Unchanged |
| The allocator's thread | With `--memory-limit 256MiB` it measures the resident set about 130 times a second, and `sysinfo` read several files of `/proc` for that: 167 µs each time, or 2.3% of a core. It now reads only `statm`. A node with 16 GiB of headroom measures once a second, so large nodes never had this cost |
