# A write that got 400 committed later

**Found by** two independent testers, of histories and of the write path (models). A write was forwarded to a paused committer, and rejected
by its direct commit. The cause of the rejection ended, the committer resumed, and the write replaced an acknowledged row.

**Cause.** Nothing tied a forwarded copy to its call. Its deadline travels as a remaining time, which starts again when the copy is read.

**Fix.** Before each put, a committer asks the submitters of the entry's commands whether they still wait. It has fixed the predecessor and
the batch by then, so a command can enter only an entry that its call has confirmed. A submitter remembers the highest such entry. Before
it reports a rejection, it makes sure that this entry exists, if need be by putting one without commands, and searches for its key.

| Rejected | Reason |
| --- | --- |
| An absolute deadline | It depends on clocks, and a call can end before its deadline. |
| Record each rejection in the log | Every bad request would create a snapshot, and a node without the store cannot record its 503. |
| Bind a copy to the entry after the sender's head | A busy committer has always begun that entry. |

**Cost.** One more call between nodes for each entry with forwarded commands. A sender that has stopped delays its batch by 200 ms.

**Tests.** `late_copy_of_a_refused_commit_is_not_applied_once_its_rule_holds` and
`refusal_is_final_although_a_committer_has_begun_to_put_the_command`.
