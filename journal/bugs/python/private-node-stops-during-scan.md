# A private node stopped during a scan

**Found by** an independent tester (a model).

**Symptom.** `vlake.connect(directory).open_table(name).scan()` yielded one page, and then raised `NoResponseError`.

**Cause.** The node stops when nothing refers to it, and the reader had only the transport.

**Fix.** The transport refers to the node.

**Cost.** None.

**Tests.** `test_reader_of_a_scan_keeps_its_local_node_running`.
