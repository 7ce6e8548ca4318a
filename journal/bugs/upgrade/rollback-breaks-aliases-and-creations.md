# The documented way back to 0.4.0-dev broke aliases and creations

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** After the tables were restored and `_active/` was deleted, each call through an alias and each creation got 500 on 0.4.0-dev: "`_aliases/log/...` has format version 5".

**Cause.** The upgrade also raises the format of the log of aliases. No backup has that log, and the procedure did not name it.

**Fix.** The procedure was wrong. It now saves the list of aliases, deletes `_aliases/`, and sets them again.

Upgrading that log only at its first commit was rejected. Each creation, drop and change of an alias commits there, so the old procedure would have worked in a rehearsal, and failed after real use.
A copy of `_aliases/` from before the upgrade works too, with `vlake activate _aliases`. The list is simpler, and is what a backup needs anyway.

**Cost.** The idempotency keys of the changes of aliases are lost, like those of the commits since the backups.

**Test.** CI has no earlier binary. The tester's script, changed to the new steps and with a creation on the new release, passes with 6ef9239c. So do `set-alias` and an append after a second upgrade. With the old steps it still fails.
