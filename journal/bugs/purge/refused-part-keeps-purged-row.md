# A refused part of a load keeps a purged row (open)

**Found by** an independent tester (a model), in the [final check](../../final-check-0.5.md). 6ef9239c has it too.

**Symptom.** A node was paused for a few seconds with a part of a load. Another client resumed the load, deleted one of its rows and began a purge. The node then uploaded the part and answered 409.
The purge reported `done`, and the object stayed. No read returns the row. The test below needs no pause: it only sends the stale part during the purge.

**Cause.** A part is uploaded before its epoch is checked. Its object is named after the newest snapshot, which the purge's fence does not pass, and a refused write deletes nothing. GC should delete it once the ordinary fence passes, which nobody has waited for.

**Options, none of them built.** It was found too late to give a fix to a tester.

| Option | Problem |
| --- | --- |
| Check the epoch before the upload | A resumed node's head is stale, so each part needs a further round trip. Other refusals after an upload remain |
| Delete the objects of a write that is refused for certain | It is the right fix. But if an earlier submission of that write can still commit, it deletes a committed file |

**Test.** `test_refused_part_of_a_load_keeps_no_erased_value` is an expected failure.
