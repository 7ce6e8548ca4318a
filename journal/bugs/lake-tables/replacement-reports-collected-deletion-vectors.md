# A replacement that outlasted the retention reported a data loss

**Found by** the simulator, with seed 4027 and `--small-scan-budget`: a call got `ObjectNotFound` for a collected `.deletions` object. Later changes
had shifted that run, so the cause comes from reading. A scripted run then gave the same error, and so did a real node that was paused during the validation.

**Symptom.** `add-files --remove` got `data_loss` on an intact table. It committed nothing, and a repeat succeeded.

**Cause.** The call read the head, validated the added files, and only then read that head's deletion vectors. If a checkpoint had merged them and
the snapshot had expired meanwhile, GC had deleted them. No code on this path asked whether an expiry explained a missing object.

**Fix.** The call reads the deletion vectors before any data file, and once for each snapshot. If an object is missing all the same, as after a pause
of the node, and the snapshot has expired, it plans again on the head.

**Cost.** The deletion vectors of the removed files stay in memory during the validation.

**Test.** `replacement_commits_when_the_deletion_vectors_of_its_first_snapshot_are_collected` in the simulator.
