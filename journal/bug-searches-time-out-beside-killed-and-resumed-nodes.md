# Searches time out on a node whose peers have just resumed or died (open)

**Found by** `guarantees_hold_under_faults_on_a_directory_with_fan_out` in CI, on eight cores of its own. The same code had passed the run before, so it depends on timing.

**Symptom.** Nodes 0, 1 and 3 resumed after a pause of 6 s. A second later node 1 was killed, and node 2 lost its incoming peer calls. Six calls broke "Never blocked".
The five that the report lists were searches on node 2, sent from 0.1 s before those faults to 0.5 s after them, and got 503 at their deadline. The run had no other kind of violation.

**Cause.** Not found. It is not known whether c75ed3f has it. [Slow calls on MinIO](bug-resumed-nodes-overload-minio.md) also follow the resumption of three paused nodes.

**Test.** That history check, in some runs. It is unchanged.
