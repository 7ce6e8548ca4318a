# A delete that got 503 hid a later row

**Found by** an independent tester of the known issues (a model). A delete got 503 while its committer was paused. The client upserted the
id, the committer resumed, and the delete hid that row.

**Cause.** The same as for [a write that got 400](write-refused-with-400-commits-later.md). Besides, a committer that lost an entry
planned its whole batch again, also the commands whose calls had ended, so a node's own writes could come late too.

**Fix.** The confirmation of that fix covers both. A put that was confirmed can still succeed after the 503, but only as the successor of
an entry that existed during the call. A later write either follows it or takes its place.

**Limit.** A call ends when its node ends it. A request that the client has given up and that no node has read yet can still run later.

**Test.** `abandoned_delete_does_not_follow_a_later_append`.
