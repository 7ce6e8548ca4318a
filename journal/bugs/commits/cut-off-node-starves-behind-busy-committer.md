# A node that was cut off starved behind a busy committer (open again on a distant MinIO)

**Found by** an independent tester of faults (a model). With MinIO 120 ms away, a node without peer links got 503 for 38 of 40 appends.

**Cause.** The committer's pause for a competitor was at most 300 ms. On MinIO a competitor needs a read and three requests for its put, and
it listed before it read. The estimate of a put's duration also began at zero, so the first pauses were shorter still.

**Fix.** A node that does not reach all its peers pauses for at least three puts, up to 900 ms. The listing is gone, and the first put sets the estimate.
During a long pause it reads the log, and resumes once the competitor has written.

**Failed attempt.** A plain pause of four puts moved the failures to the committer: up to 53 of its 400 appends got 503, because each
also waited for a put that lost to the competitor's entry.

**Cost.** During a partition, the committer's own writes wait up to 900 ms for that pause on a slow store.

**Test.** `node_that_is_cut_off_from_a_busy_committer_commits_in_time_on_a_distant_store`.

**Seen again once (open).** At `a025df3`, 2 of about 420 appends failed or took over 3 s in one of four runs of the tester's script, which shared its cores with other jobs.
Four runs at `97a11bf` passed. Since then, an upload [no longer starts in advance](../s3-servers/rolling-restart-of-minio-loses-acknowledged-writes.md), which leaves
a margin of under 20 ms in each round trip. On overloaded cores, every run of that script failed. These commits missed their deadline in 240 simulated seconds:

| Round trip, ms | Variant | Committer, of 2,400 | Other node, of 60 |
| --- | --- | --- | --- |
| 130 | Today's | 0 | 0 |
| 140 | Today's | 76 | 4 |
| 140 | The upload starts in advance | 0 | 1 |
| 130 | A pause of up to 1,200 ms | 101 | 0 |
| 140 | A pause of up to 1,200 ms | 198 | 0 |

So a longer pause again moves the failures to the committer. The added request also fails 47 of 49 commits of 24 senders whose committer loses a store that is 120 ms away.

**Second fix.** [The hand-over](../../committer-hand-over.md) ends the failures of the 24 senders, and [helping](../../commit-helping.md) replaces the pause: the committer stops once it has listed the other node's post.

**Open.** At 150 ms, the other node needs a put for its post, up to two puts until the committer has noticed it and stopped, two or three reads and its own put. With its staging, that can exceed the deadline.
`node_that_is_cut_off_from_a_busy_committer_commits_in_time_with_a_round_trip_of_150_ms` is expected to fail.

**Open again.** Since [each put is made durable](../../minio-durability.md), the tester's script fails at a round trip of 120 ms: 6 of the cut-off node's 11 appends got 503, and 1 of the committer's 400, in one run of a development build.
With [a shorter chain of writes](../../minio-slow-writes.md), 2 of 12 did, against 7 of 11 without it, on an overloaded machine. No test of the project shows it.
