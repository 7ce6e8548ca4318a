# Two runs of `ingest` that started together both committed all rows

**Found by** an independent tester (a model).

**Symptom.** With S3 latency, two commands of one file each opened a load, and both exited with 0. The table had 10,000 rows for 5,000 in 15 of 15 trials.

**Cause.** The node looked for an overlapping load on the head that it had read, and `Begin` had no such precondition. So the second `Begin` was applied after the first.

**Fix.** `Begin` carries that head as `checked_snapshot`. `apply` rejects it if an overlapping load has begun or finished since, and the node plans again, which resumes the other load.

**Test.** `overlapping_runs_without_a_key_commit_each_row_once` races three clients on two nodes under store faults, with 30 seeds.

**Rejected.** A conflict with *any* load that has begun since would be simpler, but N parallel commands with distinct files would then need up to N rounds.

**Cost.** One field in format 5. The command whose load is taken over exits with 1, as it did when the second started later.
