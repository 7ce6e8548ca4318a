# A new node searched the index of 0.1.0 with a recall of 0.92

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** Until the automatic rebuild, recall on grouped rows was 0.915 to 0.947, where 0.1.0 had 0.98 on the same index.

**Cause.** The generation kept the effort that was calibrated for the stop rule of 0.1.0.

**Fix.** A generation that no calibration has measured is searched with a raised effort (`select_effort`). One of version 1 has no measurement. The tester's three
tables then had a recall of 0.988 to 0.998.

**Cost.** Searches scan more rows until the rebuild.

**Tests.** None of its own; the tests of `select_effort` cover unmeasured generations.
