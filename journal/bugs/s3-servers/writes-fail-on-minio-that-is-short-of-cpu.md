# Writes get 503 when MinIO's writes are slow (partly fixed)

**Found by** the history check on MinIO, in two CI runs: one write of 1,107, and four calls of about 1,000 writes, missed their deadline on a healthy node.

**Symptom.** On 6 cores for MinIO, four nodes and the clients, MinIO alone took 3 cores, and the median write took up to 0.8 s.
The check then reported 25 calls with f488cb4, and 9 with 7bc512d, in one run each. No answer was wrong, and no row was lost.

**Causes.** A trace of every request at the check's proxy showed three. The first two took 2 s of the deadline even with MinIO's drives in memory.

1. A sender waited twice as long for a committer that had written any entry since the call began. A committer that is cut off under load
   has nearly always finished one more entry, so its senders waited 1.9 s, which left 1 s for their own commit.
2. A late put of a log entry was hedged once. A put on MinIO takes five requests, so both attempts were sometimes lost, and the committer
   then waited for the timeout of 2 s, also after another node had written that entry.
3. With the four drives on one virtual disk, a writing request took 20 to 180 ms on average in place of 7 ms, and at times 0.6 s, while reads stayed at 4 ms.
   An append takes six of them in sequence. One log put took 1.05 s.

**Fix.** Each entry of the committer restarts a sender's delay, up to the earlier total. A put is hedged a second time, at three times the first delay.

| Drives | Slowest call before, s | After, s |
| --- | --- | --- |
| In memory | 2.05 | 1.41 |
| On the disk, beside compilations | 3.27, with two 503s | 2.01; 2.13; 2.21; 2.84; 3.42, with six 503s |

In that last run, the writing requests of all nodes and tables took 0.4 to 0.7 s on average for 2 s, and up to 2.2 s.

**Cost.** A store that suddenly becomes slow gets a third attempt of a put.

**Open.** The third cause. Admission does not refuse with 429 before the sum of a write's requests exceeds the deadline, and a sender
whose own puts are slow waits for a committer that has failed. Fewer requests would bring back [the loss of files](hedged-put-destroys-acknowledged-file-on-minio.md).

**Tests.** `last_entry_of_a_committer_that_loses_the_store_does_not_double_the_wait` and `lost_put_and_lost_hedge_cost_a_fraction_of_the_deadline`
took 1.93 and 2.01 s without the fix. `sender_commits_in_time_without_its_committer_if_a_put_takes_a_second` is expected to fail.

**The history check now records such stalls as faults.** The disk's latency was an input that it neither controlled nor recorded, and no commit can meet a deadline under an unbounded stall.
Its seed, workload and disk are unchanged. The proxy times each start of an upload and each small part, which wait for no lock. A 503 is excused only if it came at its deadline while one of those took over 0.45 s,
and only if such stalls take at most 15% of the run. In the five runs above they took 1 to 5%, and the slowest call outside them took 2.2 s. So this bug no longer fails that check.

**Rejected.** A strict run with MinIO's drives in memory, beside one on the disk that allowed 503s for 1 in 20 writes. A second reader (a model) found it less strict: the run in memory
passes with the first two causes, and the allowance did not depend on a stall. That reader proposed the rule above.
It approved the result, and noted where that is still weaker than no exception: one stalled request excuses every call that overlaps it, and a MinIO that the nodes overload counts as stalled.
Another reader (a model) approved it on the condition, now met, that a 503 after more than 4 s is not excused.

**A distant MinIO.** An independent tester of stores (a model), on an overloaded machine, saw 503 for 14% of the appends at a distance of 200 ms without any fault, and for 33 to 68% of those of ten nodes
whose committer lost a MinIO 120 ms away. Both were about the same before and after the fix.

**The exception is gone.** With [the hand-over](../../committer-hand-over.md) and [fewer requests](../../append-request-chain.md), the check excuses no 503 again. It still measures the stalls, and names them in its report.

**Again, and shorter again.** Durable puts added two writes to the chain, and the check failed once in CI with 34 responses 503. [The second shortening](../../minio-slow-writes.md) has the causes, the figures and the tests.
