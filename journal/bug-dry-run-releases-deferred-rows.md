# A dry run released deferred writes

**Found by** an independent tester of histories (a model).

**Symptom.** A registration with `dry_run=true` whose `remove` named a pending file made all deferred rows visible.

**Cause.** `change_files` flushes after a conflict and tries again, and did so for a dry run too.

**Fix.** A dry run returns the conflict.

**Cost.** Such a dry run gets 503 until the file is visible, although the real call would flush and succeed.

**Test.** `python/tests/test_dry_run.py`.

**Open.** The 503 remains. `test_dry_run_accepts_the_removal_of_a_pending_file` is an expected failure.
