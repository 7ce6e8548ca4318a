# A future timestamp in `_cluster` hid the live nodes from a purge

**Found by** a model, as a lead, and reproduced with two standalone nodes.

**Symptom.** With one object of `_cluster` dated an hour ahead, a node deleted the record of a live node. A purge does not wait for the caches of a node without one.

**Cause.** The newest timestamp of the listing counted as the store's time. A copy from another machine or a step of the clock leaves later ones.

**Fix.** The node writes `_cluster/listing-time`, and takes its timestamp.

**Cost.** One put at the start of a standalone node, and for each status of a purge whose objects are deleted.

**Test.** `future_timestamp_of_another_object_ends_no_heartbeat`.
