# Merging the reads of a cold search

**Problem.** The history check on Ceph failed three times in a row, on a machine that other work loaded too. Each time, one to three searches got 503 at their deadline. All named a snapshot
of a few seconds earlier. A fold had replaced its base runs, and the nodes had released them, so such a search read each section of each opened cluster from the store with a request of its own.
That Ceph answers a request with a body in 44 ms or more, and the check's clients saturate it: a status call took 0.14 s at the median.

| Option | Result |
| --- | --- |
| Give the check 16 cores in place of 8 | It failed again. Ceph and the nodes used under 4 cores. MinIO does use 8, so CI keeps the change |
| Make the server faster. Its delay looks like Nagle's algorithm | Not tried: it would change the test, and S3 is no faster |
| Keep superseded runs for longer | Not built. It takes memory, and any retained snapshot can be cold |
| Merge only the reads that wait for the store's limiter | Two runs of two passed, on a quieter machine. I had assumed that the limit was at its minimum, but it was mostly 64 MiB or more, so few reads wait |
| **Also merge the reads that start together** | Chosen. A read yields once, and then fetches all registered ranges of its object within a span of 1 MiB |

The bytes between the ranges come from the budget of foreground buffers, and without it each read goes alone. If a merged read fails or is cancelled, the others repeat theirs.

**Not measured:** the requests that this saves in the check, and its effect on a large table, whose sections are rarely that close. The passing runs do not prove that the load on the machine was not the cause.
