# A paused backup wrote purged rows back into the activated copy

**Found by** an independent tester (a model).

**Symptom.** A repeated backup paused. The operator activated the copy, and deleted and purged a row there. The backup resumed, repaired the "missing" data file, and answered 200.

**Cause.** It checked that the copy was inactive only before it compared the objects.

**Fix.** It checks again after it has found an object missing, and before it uploads that. A purge follows the activation, so the check sees it.

**Cost.** One read of an absent object for each copied one.

**What remains.** An upload that was already on its way at the activation is [a delayed put](../purge/delayed-put-stores-purged-row.md).

**Test.** `paused_backup_restores_no_file_that_the_activated_copy_has_deleted`.
