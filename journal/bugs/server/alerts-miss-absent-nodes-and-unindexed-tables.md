# Alerts missed absent nodes and unindexed tables, and one never resolved

**Found by** an independent tester (a model).

**Symptom.** Pods that left service discovery raised no alert. Without an index node, a table of 205,000 rows had an index lag of 0. A dropped table kept its last recall.

**Cause.** `up == 0` selects nothing once a target is gone. Every table without a generation counted as too small for one. The exporter cannot remove a series.

**Fix.** `VlakeRoleMissing` fires when no node exports `vlake_node_role` for a role. The lag counts from the number of rows at which a first build is due. `VlakeRecallLow` leaves out a table whose `vlake_table_exists` is 0.

**Options that were dropped.** NaN at a drop would need the class labels of the audited recall, and would spoil the average of a table that is created again.

**Cost.** Two more gauges. The new rules need nodes that export them.

**Tests.** `test_table_metrics.py` and `test_each_alert_fires_only_in_its_situation`.
