# A dry run released deferred writes

**Found by** an independent tester of histories (a model).

**Symptom.** A registration with `dry_run=true` whose `remove` named a pending file made all deferred rows visible.

**Cause.** `change_files` flushes after a conflict and tries again, and did so for a dry run too.

**Fix.** A dry run does not flush. It plans the removal of a pending file like that of a visible one. The first fix returned the conflict as a 503, although the real call
succeeds, which an independent review of the changed tests (a model) found.

**Cost.** None.

**Tests.** `python/tests/test_dry_run.py`.
