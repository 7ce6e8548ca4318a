# A resumed node stored the vectors of erased rows as sampled queries

**Found by** an independent tester (a model), who also suspected `calibrate`.

**Symptom.** A query node answers searches by id, and is paused. Those rows are deleted and purged. After the node resumes, the table's `.class-samples` holds hundreds of erased vectors, also when the purge is `done`.

**Cause.** A traffic report did not say when its queries were sampled, and the learner refused it only during the purge's rebuild. The same held for a report in the learner's inbox and for a long `calibrate` call.
A step that a purge overtook also wrote its samples under the newest head before its commit failed, so the purge's sweep kept that object.

**Fix.** A report, a `calibrate` call and a query on its way to the monitor carry their purge epoch. All that a calibrating node holds for a table belongs to one epoch: it takes no query of another,
and writes nothing under a head of another. A `calibrate` call that a purge overtakes now fails. There is no other cost.

**Tests.** `resumed_node_stores_its_sampled_queries_unless_a_purge_has_begun` and `calibration_that_began_before_a_purge_stores_no_query`.
