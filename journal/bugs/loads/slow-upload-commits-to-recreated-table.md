# A write whose body was in transit during a drop committed to the new table

**Found by** independent testers of histories and of writes (models).

**Symptom.** An upsert replaced a row of a table that was created after the upsert had begun.

**Cause.** A write looked up its table only when its whole body had arrived.

**Fix.** If a body takes over 2 ms, the node reads the table's uuid meanwhile, and answers 404 if it differs afterwards. A replacement
compares it before its second attempt too.

**Cost.** Two more probes for such a write, of which one delays it.

**Tests.** `write_whose_body_arrives_after_a_drop_commits_nothing_to_the_new_table`, end to end.
