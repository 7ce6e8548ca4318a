# A node that was cut off starved behind a busy committer

**Found by** an independent tester of faults (a model). With MinIO 120 ms away, a node without peer links got 503 for 38 of 40 appends.

**Cause.** The committer's pause for a competitor was at most 300 ms. On MinIO a competitor needs a read and three requests for its put, and
it listed before it read. The estimate of a put's duration also began at zero, so the first pauses were shorter still.

**Fix.** A node that does not reach all its peers pauses for at least three puts, up to 900 ms. The listing is gone, and the first put sets the estimate.
During a long pause it reads the log, and resumes once the competitor has written.

**Failed attempt.** A plain pause of four puts moved the failures to the committer: up to 53 of its 400 appends got 503, because each
also waited for a put that lost to the competitor's entry.

**Cost.** During a partition, the committer's own writes wait up to 900 ms for that pause on a slow store.

**Test.** `node_that_is_cut_off_from_a_busy_committer_commits_in_time_on_a_distant_store`.

**Seen again once (open, no test).** At `a025df3`, 2 of about 420 appends failed or took over 3 s in one of four runs of the tester's script, which shared its cores with other jobs.
Four runs at `97a11bf` passed. The cause is not established; a commit on MinIO takes more requests since then.
