# Slow writers delayed the rounds of healthy ones past their deadline (fixed)

**Found by** an independent tester (a model), in simulated time. Six writers had no peer links. Three were 60 ms from a store whose puts take three round trips, and three were 130 or 200 ms from it.

**Cause.** A round of [helping](../../commit-helping.md) waited about a second for a slow writer's post or put, and a commit takes up to three rounds. The only rule that looked at the deadline
started a put two puts before it, which left no time to lose that race.

**Options.** Each figure counts the healthy writers' 2,658 commits in eight runs of 90 s. In two of those runs the three other writers were near the store, but their log puts never ended.

| A writer puts at the latest | Missed deadlines |
| --- | --- |
| Two puts before a deadline | 17 |
| Four puts before it | 2 |
| Five or six puts before it | 0 |
| After a third of the time that was left at the round's start | 1 |
| After a quarter (chosen) | 0 |
| After a fifth | 0 |

A share of the time follows from the number of rounds. Six puts would end all helping on a store whose puts take half a second. The slowest commit with a quarter took 2.6 s of the 2.7 s that it had, so the margin is small.

**Test.** `cut_off_nodes_commit_in_time_beside_cut_off_nodes_with_a_slow_link_to_the_store`.
