# Commits on a saturated store

**Problem.** A submitter forwards its commit to one ingest node, and commits directly after 1 s without an answer. A bulk load
saturates MinIO, so a put of a log entry takes about a second. All submitters then time out together and race for the same key,
whose lock serializes their puts. The committer gets slower, and the next forwarded commit times out too.

| Option | Verdict |
| --- | --- |
| A longer fixed timeout | Breaks the 3 s bound of a commit when the committer is paused |
| Wait while the log advances | Another node's direct commits advance it too, so a committer without a store would block its submitters |
| Scale the timeout by the latency of forwarded commits | A slow committer would raise its own timeout |
| Scale it by the duration of the node's last direct commit | Built first. A direct commit that finds its command already in the log is fast, and reset the timeout |
| Extend it by 4 times the last direct commit that took over 1 s, for 30 s, while the committer stays reachable | Chosen. A race makes direct commits slow, which ends the race |
