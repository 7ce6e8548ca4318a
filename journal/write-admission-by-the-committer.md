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
