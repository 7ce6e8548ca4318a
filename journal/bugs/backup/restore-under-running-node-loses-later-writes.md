# Writes after a restore under a running node were lost

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** The node acknowledged writes behind a gap in the restored log.

**Cause.** A node never checked that its own head was still in the store.

**Fix.** Each put reads the previous entry and compares its nonce, and so do the reads of new entries and the probes that [check the log's
end](../maintenance/lost-log-entry-gives-stale-answers.md). A mismatch gives `data_loss` until the node is restarted, because its caches describe the
other history.

**Cost.** Two reads for each log entry. The put waits up to 10 ms for them, and on a slower store runs beside them, so that a commit on S3
takes no further round trip. There a restore that ends within 1 s of a probe can leave one unacknowledged entry behind the gap, which
`verify` reports.

**Failed attempts.** Each check of a probe read the entry, and a read on S3 takes longer than the probe's miss. It now reads an entry once,
and then compares its size and timestamp.

**Tests.** `node_refuses_a_table_that_was_restored_under_it`.
