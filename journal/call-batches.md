# The calls of concurrent searches in one write

**Problem.** On a billion rows with 14 owners a zone, a search took 6.6 ms of CPU time, and a [fit](scale-run.md#a-prediction-for-4-billion-rows) gave over half of that to its 16 peer calls.

**Method.** 20M x 64 in 64 shards, on 16 processes of 4 threads in one zone, with disk caches on tmpfs, S3 latency and no writes. A search then makes 15 calls, as on the billion rows. All processes
shared six Zen 5 cores of a machine that also compiled, so every cache is colder than on real nodes. Only some processes got searches, which sets the rate of each coordinator.
The CPU time leaves out the background threads.

## Where the time goes

`perf` at 600 searches a second, spread over all processes, before the change:

| Part | Share, % | Its largest function, % |
| --- | --- | --- |
| Kernel: sockets, wake-ups and reads of the disk cache | 35 | 7.5, the task switch. `writev` has 11 with its callees |
| Index | 15 | 2.9 |
| Allocation and copies | 12 | 3.7 |
| Runtime | 10 | 0.8 |
| Dispatch and transport | 7 | 0.6 |
| TLS | 5 | 0.7 |
| Serialization | 2 | |
| The rest | 14 | |

The floor of a call is one [bare exchange](sharded-live.md#rooflines) of 71 µs, or a share of one in a batch. A call here took about 300 µs. No function is large, and the small allocation at the top does
little but read a free list. So my reading is that most of the time is cache misses of code that runs once after a wake-up. The machine has no hardware counters to confirm that.

## Options

| Option | Verdict |
| --- | --- |
| Place neighboring shards on one owner | Not built. A prototype [saved 10 to 40% of the calls](flat-dispatch.md#placement), and raised the skew |
| Choose among the owners of both zones, to cover a round with fewer calls | Not built. Half of the traffic would cross zones |
| Leave out the owners with little work | Not built. The answer would depend on the placement |
| A fixed tick for all calls | An [earlier design](peer-transport.md#no-timer-and-the-sender-writes). It delayed both rounds, also on an idle node |
| Only wide rounds wait, for a share of the usual latency (chosen) | A search waits longer for its freshness probe anyway |
| Wake a search once a round, in place of once a reply | Not built. The hedges, the limit and the choice of replicas need the time of each reply, which the transport would have to return |

## Design

- A round with at least four remote shards gets a send time, which the rounds of other searches join. It lies a quarter of the node's mean search latency ahead, and at most 8 ms or four expected arrivals.
- No round waits with fewer than three running searches, with a delay under 1 ms, or if its search is costly or already older than the mean. So the slow searches, and a lone client, lose nothing.
- The transport writes the requests of one time and peer at once, and flags them as a batch of up to 8. One task of the owner polls each handler once, and writes the finished replies at once. A handler that
  waits gets a task of its own, so scans that miss the page cache share only the request's write.
- A call's latency counts from its send time. Otherwise the wait would cause hedges, and lower the limit on rounds.

## Result

700 searches a second, two alternating runs of 4.5 s, with one binary. The writes are all `write` system calls of the processes, the runtime's wake-ups included.

| Searches/s of a coordinator | Batches | Writes a search | CPU ms a search | p50, ms | p99, ms |
| --- | --- | --- | --- | --- | --- |
| 100 | No | 33.9; 34.2 | 5.06; 5.37 | 26; 26 | 59; 62 |
| | Yes | 33.8; 28.1 | 4.73; 5.08 | 22; 31 | 51; 88 |
| 350 | No | 32.7; 32.0 | 4.94; 4.82 | 27; 29 | 70; 95 |
| | Yes | 20.9; 20.0 | 4.47; 4.33 | 21; 23 | 42; 47 |

At 350 a second, which is the rate of the billion-row run, the batches save 37% of the writes and 10% of the CPU time. At 100 a second the gain is within the noise: one run had as many writes as before.

**Wrong guess:** that the batches would save a third of the time. The writes fell as predicted, but the work in user space for each call hardly did.

## What stands in the way

With one coordinator at 800 searches a second, the writes fell to 14.8, and a search still took 4.4 ms under `perf`. The profile kept its shape, with the index at 18%. Each call still passes through
selection, encoding, the lookup of the table and view, the preparation of the query, decoding and a poll of the search's whole future. None of these has over 3%. A large gain therefore needs fewer calls: fewer and
larger nodes, or a placement by similarity with copies of hot shards.
