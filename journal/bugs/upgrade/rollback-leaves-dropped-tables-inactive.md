# The way back left dropped tables inactive

**Found by** an independent tester (a model), who followed the manual's steps.

**Symptom.** A table had been dropped before the upgrade. After the way back, its files outlasted the retention, and a creation of its name got 409.

**Cause.** The steps delete `_active/`, and the directory of each table. No call lists a dropped table, so its log stayed without an activation.

**Fix.** The step now names the dropped tables too. The earlier release runs after it, so no change of this code could help. The tester also read that a later backup to the same location would replace the one that the way back needs, and the steps now ask for a location of its own.

**Test.** None: the suites have no program of an earlier release. The tester's script follows the old steps.
