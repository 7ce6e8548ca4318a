# Writes failed when the links of many nodes were cut

**Found by** an independent tester of stress (a model). With all peer links of 24 writing nodes cut and the latency of S3, 1 to 3% of the
appends to one table get 503 at their deadline. Nothing is lost, and a repeat succeeds.

**Cause.** A node that cannot forward needs a log entry of its own. An entry takes 65 to 100 ms, so one round of 24 nodes takes over half of
the deadline, and the race for each entry gives some nodes more than a round.

**Failed attempts.** The slowest commit of 300 simulated seconds, with two clients a node:

| Rule | 16 nodes | 24 nodes | Verdict |
| --- | --- | --- | --- |
| The race, with a pause after each won entry | 3.3 to 4.0 s | 4.6 s | Kept |
| A loser waits the longer, the younger its commit is | 3.9 to 4.8 s | 4.6 to 5.4 s | The waits lower the rate of entries, and the latency's spread hides the priority. |
| Each node follows the log, and puts once those before its last entry have written again | 2.4 s | 3.9 s | It leaves no gap, so a writer that is new to the round waited for 3 to 4 s beside only 8 nodes. |

The last rule gave 2.8 s with 24 nodes before a put also read its neighbors in the log.

A later attempt gave the losers a shorter path instead of making others wait: a loser read only the entry that it had lost, and put the next one at once.
With 24 nodes and today's checks of the log:

| Rule | Commits | Over 3 s | Slowest, s |
| --- | --- | --- | --- |
| The kept one | 7,528 | 502 | 6.9 |
| The shorter path after each loss | 7,164 | 568 | 7.2 |
| The shorter path after eight losses | 7,434 | 604 | 7.4 |
| A winner pauses for up to 1,500 ms instead of 900 | 6,398 | 228 | 6.1 |
| That pause, and the shorter path after each loss | 6,246 | 282 | 5.7 |

None was kept. A longer pause also [fails a committer's own writes](cut-off-node-starves-behind-busy-committer.md) on a distant store.

**Fix.** [Helping](../../commit-helping.md): one entry holds the commands of all waiting nodes, and the pauses are gone.

**Tests.** `many_busy_nodes_whose_links_are_all_cut_take_turns`, `sixty_four_busy_nodes_whose_links_are_all_cut_share_entries`, and `writes_end_in_time_when_all_links_are_cut` in the simulator.
