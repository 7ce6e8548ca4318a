# A paused backup reported losses of an intact table

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** A node was paused for 55 s during a backup, while another one indexed the table. The backup answered 200 with 84 `damaged_paths`, and its copy failed `verify`.

**Cause.** The lease had lapsed, and GC had deleted the file indexes of expired snapshots. Only a round that failed was repeated, and a copy can do without a file index.

**Fix.** A round that misses an object is also repeated if its oldest snapshot has expired meanwhile.

**Cost.** The backup of a busy table with a real loss can take all three rounds, each of which reads the copy. The last one accepts its losses.

**Test.** `backup_whose_lease_has_lapsed_reports_no_loss`.
