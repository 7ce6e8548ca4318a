# Searches miss 100 ms while a zone loads the shards of a lost node (open)

**Found by** the developers (models), in [the second run on 4 billion rows](../../scale-run-cell-map.md), on `3611df29`.

**Symptom.** At 5,000 searches a second on 25 nodes a zone, a node was destroyed. For 10 s the p99 of a second stayed at 52 to 65 ms. Then the node left the cluster, and it was 110 to 215 ms for 10 s. The phase of 75 s had a p99 of 101 ms.
An owner that was paused for 25 s did the same: 101 to 175 ms for 14 s, from 10 s after the pause. Nothing was refused.

Meanwhile each other node of that zone received 202 MB/s in place of 7, and its share of time in the kernel and the tunnels rose from 10 to 19%. The searches of over 100 ms spent 91 ms in their later rounds.

**Cause.** By reading the code: `TransferPacer` makes no pause below a utilization of 0.2, however slow the calls get. These nodes computed for 14% of their time, but a search waits for the slowest of 18 calls.

**Test.** None yet. A unit test of the pacer can assert that slower calls pace the transfers of a node with a low utilization.
