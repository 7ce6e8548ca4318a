# A running node broke the restore of an interrupted backup

- **Found by** an independent tester (a model).
- **Symptom.** A backup that was killed after its commit was copied into a store with a running node, with a pause before `log/bundles`. The complete copy gave `data_loss`.
- **Cause.** The node took each absent bundle for one that was applied, and replaced the placeholder, which alone names the bundles.
- **Fix.** If a bundle is absent, the placeholder is replaced only once all entries of the import exist. Until then the table gives `data_loss`. A further backup still replaces it, because it writes the missing entries itself.
- **Cost.** One listing for each 1,000 imported entries, if several nodes complete an import.
- **Test.** `interrupted_backup_whose_bundles_are_absent_is_completed_by_them_or_by_a_backup`.
