# Write admission by the committer

**Problem.** Each node limited its own uploads, but 12 nodes at their minimum still filled the links of MinIO. Commits raced, and appends
took up to 16 s. That reproduced on 0.1.0.

| Option | Verdict |
| --- | --- |
| A lower minimum on each node | It fails again with more nodes. |
| A token bucket at the committer | It needs an estimate of the rate; a window clocks itself. |
| A window of the bytes that were uploaded in the last 200 ms | It shrinks to one write if an unloaded upload takes longer than that. Kept as the floor. |
| A window under AIMD on the duration of log puts | Chosen. The floor keeps a committer that is slow by itself from throttling the cluster. |

On a simulated link of 60 MB/s, 12 nodes that offer three times its capacity keep over 90% of it, with writes of 1 and 13 MB.

## On MinIO

Two servers with links of 200 Mbit/s, 12 ingest nodes, bodies of 0.5 MB, 15 s. Clients wait 1 to 2 s after an error. The machine was shared,
with a load of 50 to 110 on 32 cores, so the times of 2,000 clients include the client's own delays. Each row is one run.

| Version | Clients | Accepted MB/s | Slowest accepted, s | 503s | Lost puts |
| --- | --- | --- | --- | --- | --- |
| 0.1.0 | 600 | 21.2 | 16.3 | 0 | 86 |
| 0.1.0 | 2,000 | 19.0 | 11.5 | 0 | 60 |
| First version | 600 | 6.1 | 3.4 | 278 | 2 |
| Base latency only without load; the committer's queue first | 600 | 18.5 | 2.9 | 0 | 8 |
| Small writes always have room | 600 | 19.0 | 2.6 | 6 | 1 |
| | 2,000 | 9.8 | 4.7 | 122 | 32 |
| | 2,000 | 10.5 | 3.5 | 122 | 11 |
| The store is measured at the start of a burst | 600 | 19.9 | 2.4 | 0 | 1 |
| | 2,000, beside a compilation | 5.9 | 4.5 | 200 | 75 |
| | 2,000 | 18.7 | 3.9 | 1 | 4 |

Three wrong guesses, none of which the simulated link had shown:

- The fastest put of the last 10 s was the base latency. But a committer's first put is already slow in a burst, so the window grew.
- The node's queue came before the committer's. A write then waited out both, and ran into its deadline.
- A write passed after its wait unless a put had shown congestion. In a burst, no put happens before the first upload ends.

When the machine's CPU is short too, goodput still falls and writes end with 503. I did not find out whether the cause is the calls to the
committer timing out, which lets writes pass, or MinIO itself.

## The counted size of a large upload

A large upload first counted as 16 MiB, which is the whole initial limit. Three uploads of 1.2 s to an idle simulated store then ran one
after another and took 3.6 s, which failed `long_uploads_to_an_idle_store_are_not_refused`. An upload now counts as at most one part of
8 MiB, and the unchanged test passes. The runs above were not repeated with this value.

## Twelve nodes on one slow link

Admitted appends still reached their deadline. These runs are from an idle machine of 8 cores: one MinIO server behind the proxy, bodies of
1.07 MB that store 1.35 MB, 50 clients for each node, 15 s. A link of 200 Mbit/s carries 18.5 such appends a second, or 19.8 MB/s of bodies.
Each step adds one change, and each cell is one run. From the fourth step on, the clients start within a second and not at once, because
the load generator's own delay had counted as latency.

| Step | Nodes | Mbit/s | Accepted, MB/s | Their p50, s | 503s |
| --- | --- | --- | --- | --- | --- |
| Release 0.1.0, in which 72 accepted appends took over 3 s | 12 | 200 | 18.1 | 2.15 | 0 |
| Before | 12 | 200 | 17.1; 16.1; 16.5 | 1.85; 1.83; 1.82 | 0; 3; 0 |
| The node's queue comes first, and both queues share one budget of time | 12 | 200 | 16.7; 16.2; 16.0 | 1.62; 1.62; 1.61 | 0; 1; 2 |
| A write that the window has not admitted is refused if its own node's link is full | 12 | 200 | 17.5; 17.2; 17.9 | 1.61; 1.63; 1.60 | 0; 1; 1 |
| | 24 | 200 | 14.5 | 2.33 | 2 |
| A late upload over a full link halves the window | 12 | 200 | 17.7; 17.2 | 1.61; 1.61 | 0; 0 |
| | 24 | 200 | 14.8 | 2.31 | 3 |
| | 12 | 100 | 5.3 | 2.08 | 28 |
| No growth while an excess drains, and later hedges of uploads (measured only together) | 12 | 200 | 17.7 | 1.64 | 0 |
| | 24 | 200 | 16.6 | 2.09 | 0 |
| | 12 | 100 | 8.7 | 1.97 | 0 |

- **The log put is a weak signal.** A link that is shared fairly delays it by one chunk for each connection, 80 ms, while each upload takes
  over a second. The window grew until it admitted everything. A late upload alone would let a paused writer throttle the cluster, so it
  counts only with the writer's report of a full link.
- **A fast put undid each decrease**, because the window grew from the bytes in flight, which were still those of the old limit.
- **A node had no idle latency before its first burst.** It assumed 40 ms, where MinIO takes 2 ms, and so did not see the queue. It now
  takes eight samples when it starts. That moved the random latencies of the throttling test, which then wasted 10.2% of its requests against a
  limit of 10%. Background work had yielded only at a tenth, which cannot keep the waste below a tenth. It now yields at 8%.
- **Hedges finished the collapse at 100 Mbit/s.** Uploads were assumed to move at 1 MB/s or more. Sixteen of them got less, so all were sent twice.

## The rule as built

Before a node uploads the files of a write, it asks the committer for a permit. The committer limits the
bytes that the cluster uploads at once by AIMD on the duration of its log puts and of the uploads, and admits
smaller writes first. A write waits for at most a quarter of its time, less what it has waited on its own node. It then gets
429 if the committer or its own node finds the store congested. Otherwise it proceeds without a permit, as it does if the
committer does not answer.
