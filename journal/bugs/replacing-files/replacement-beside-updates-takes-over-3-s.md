# Open: a replacement beside updates takes over 3 s

An independent tester (a model) found it in [the final check](../../final-check.md#five-simulator-seeds-that-fail). With the latency of S3, a replacement of files on a healthy node succeeded after 3.08 s and 3.02 s, in
the simulator's seeds 911000051 and 916000263 with `--row-changes`. Its commit was routed four times and twice, while updates committed in between. No update waited for the index, and nothing was lost.

`replacement_beside_updates_commits_within_the_deadline` runs the first seed as an expected failure. Any change of the schedule can hide the case in that seed, so a pass does not show a fix.
