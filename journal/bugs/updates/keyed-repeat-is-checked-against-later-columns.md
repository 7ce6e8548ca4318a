# The keyed repeat of a committed update got 400

**Found by** an independent tester (a model).

**Symptom.** An update stored a string, its row was purged, and the column became an integer attribute. The repeat with the same key then got 400, which says that nothing was committed.

**Cause.** The values were checked against the current columns before the key was looked up.

**Fix.** A keyed update that fails this check looks for its key, and returns the first answer if there is one.

**Cost.** One lookup of the key, only for a refused update.

**Test.** `test_repeat_of_an_update_precedes_the_check_of_its_values`.
