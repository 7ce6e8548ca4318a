# A flush put a new row of a deferred replacement behind later rows

**Found by** an independent tester of the catalog's fixes (a model), with a checker of histories.

**Symptom.** A deferred replacement added an id, an append wrote that id, and a flush released the replacement. `get` returned the older row last.

**Cause.** A release gives the files new ids, and kept the first id only for a file without origins. The origin of a replacement's new row is its own position.

**Fix.** The release records each file's first id in its origins, and its new rows use that. It does not for a replacement whose call still waits, which takes effect at the release.

**Cost.** One more field in format 3.

**Test.** `release_keeps_the_new_rows_of_a_deferred_replacement_before_later_rows`.
