# A power loss brought back the files that a finished purge had deleted

**Found by** an independent tester (a model).

**Symptom.** On btrfs, the deleted data files returned after a power loss, and the phase stayed `done`.

**Cause.** The commits of a purge were durable, and the deletions before them were not.

**Fix.** The [last sweep](../../purge-completion.md#one-sync) lists all buckets, and syncs the store before `CompletePurge`.

**Tests.** `purge_is_done_only_when_its_deletions_are_durable` and `purge_deletes_again_what_a_power_failure_has_brought_back`.
