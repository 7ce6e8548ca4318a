# A load's parts became visible out of order

**Found by** an independent tester (a model).

**Symptom.** A small last part was visible before a large first one, and `finish` reported 100,010 rows at a snapshot that had 10. If the index node died, the waiting parts were released behind their successors, and `get` returned the rows of an id in reverse.

**Cause.** Parts *committed* in order, but each chose its own route to visibility. A release gave a part that awaited a generation new file ids, and kept its origins only if it had been acknowledged.

**Fix.** A pending write records its load. A part takes at least the route of the load's last pending part, a release first releases the earlier parts in the same commit, and a released part keeps its origins. `Finish` conflicts while a part is pending that was not deferred by its client, and the node waits for those.

**Test.** `parts_become_visible_in_order_with_a_generation` and `parts_become_visible_in_order_with_a_release` check every snapshot.

**Rejected.** A flush in `finish` alone repairs its answer, but searches still see a later part first. Releasing the earlier parts one commit at a time would take minutes for a deferred load of 1,000 parts.

**A wrong guess.** At first `apply` added the origins, and took the last of a release's files if earlier parts had become visible meanwhile. But `verify` rebuilds a lost chunk of the file list from the log alone, and could then not derive the records. So a release states its exact files with their origins, and a flush releases only the last part of each load. `records_of_parts_that_were_released_together_are_restored_from_the_log` checks that.

**Cost.** A small part waits as long as its large predecessor, which can be a rebuild. The load as a whole waited for that before.
