# Concurrent counts outlasted the inactivity timeout (open)

**Found by** an independent tester (a model), in a fix that was never released.

**Symptom.** Of 60 counts on a hung file, 34 had no response after 70 s.

**Cause.** A count waits behind stalled ones in two queues. In that for memory it reported no silence. In that of the store's limiter it reported progress whenever a stalled count gave up its permit.
So the counts ended in waves, and a long wait even tripled the timeout of the next wave.

**Fix.** A wait earns no more than one timeout. The reads of one table's selections form a `RequestGroup`, whose silence adds up across requests until one of them progresses. A selection reports that silence to its own timer, in both queues and while it reads.

**Wrong guess.** The first form of this fix covered only the wait for memory, and its test still took 5.7 s. With small files, the limiter's queue fills first.

**Rejected,** by reasoning:

| Option | Objection |
| --- | --- |
| A deadline on the wait for memory | It refuses healthy counts on saturated cores |
| Fail all waiters when one call stalls | It discards the work of a long count, which has earned a longer timeout |
| `WaitingCalls`, which reports a holder's silence to the waiters | A waiter that then gets the memory starts at zero, so two waves remain. Each poll would also visit all waiters |

**Cost.** A call that needs only healthy files of a table gets 503 if it waits for 2.9 s behind stalled reads of that table, and none of the table's reads progresses.

**Open.** The limiter's queue is common to all tables, so a healthy table's read can wait there for one timeout. A share of the memory for each table did not end that, because the limiter lowers its limit once reads are late.
`stalled_reads_of_one_table_delay_no_count_of_another` is an expected failure.

**Tests.** `counts_whose_reads_queue_behind_stalled_ones_end_within_their_own_timeout`, `counts_that_wait_for_the_memory_of_stalled_ones_end_within_their_own_timeout`, `only_a_queue_behind_stalled_requests_times_out` and `wait_before_the_first_request_earns_no_time`.
