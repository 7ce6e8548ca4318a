# Garbage collection deleted the temporary objects of a slow replacement

**Found by** a model, as a lead.

**Symptom.** A replacement that divided its rows through the store, and took over 10 minutes, got 503 for a lost temporary object. Nothing was committed.

**Cause.** It staged those objects under the snapshot of its start, and held no lease against the fence.

**Fix.** It stages them under the head at the first such object, and holds the fence there until it has read them.

**Cost.** One put every 150 s while it runs.

**Test.** `slow_replacement_keeps_its_temporary_objects_beside_gc`.
