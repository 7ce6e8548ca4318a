# The upgrade procedure could not tell two releases apart

**Found by** an independent tester of the fixes to backups (a model).

**Symptom.** 081f52b and its successor both printed `0.2.0-dev`. The upgrade starts the writers when `vlake status` shows only the new version, which it always seemed to.

**Cause.** The version was not raised with the catalog's format.

**Fix.** The version is `0.3.0-dev`, also that of the Python package.

**Cost.** None.

**Test.** `version_is_not_that_of_an_earlier_release` in `crates/vlake/tests/end_to_end/documentation.rs` compares it with the changelog.
