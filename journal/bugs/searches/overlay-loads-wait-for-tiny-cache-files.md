# Searches time out while overlays wait for the disk cache

**Found by** the history check on a directory, in three of five runs of CI on a slow machine.

**Symptom.** Searches of 30,000 rows took 1 to 3 s on all nodes, and some got 503. Restarted nodes took 10 to 38 s to get ready, and GC deleted deltas before they were loaded. A longer run grew the tables, which made it slower still.

**Cause.** Timers around each wait showed that appending deltas to a shard's overlays took 384 ms on average, and a search waits for that. The nodes wrote 108,000 cache files in 70 s, and `perf` had 61% of their I/O threads' time in the kernel.

- A page of the entry log had a least size of a 64th of its largest. That is 8 KiB by default, but 64 bytes with `--small-thresholds`, where each entry became a file.
- A load waited 10 ms for each of its writes in sequence, also when all earlier ones had been late. That holds for any slow cache disk.
- A search that missed its deadline got 429 only if a queue was occupied at that instant.

**Fix.** A page has at least 4 KiB. No load waits for a write while earlier ones are late. [The waits of a search's whole time](../../congested-store.md#deadlines-on-a-store-that-answers-slowly) decide between 429 and 503.

| One run each, on 8 cores of a saturated machine | Before | After |
| --- | --- | --- |
| The faults ended after | 136 s | 78 s |
| Searches of over 1 s | 405 | 66 |
| The slowest call to a healthy node | 2.9 s, and ten 503s | 1.3 s, and no 503 |
| An append to resident overlays | 384 ms | 92 ms |

The changes were not timed apart. The first one affects only `--small-thresholds`.

**Wrong guesses.** The bound on the cache's blocking threads, which was raised in vain, and the turns of costly searches, whose mean wait was 16 ms.

**Not done.** A load for a newer delta repeats the work of a running load of the same shard. Making it wait would tie a search of an earlier snapshot to a later delta's read.

**Tests.** `load_waits_for_only_the_first_of_its_late_writes` and `timeout_is_an_overload_only_if_a_resource_was_short_during_the_search`.
