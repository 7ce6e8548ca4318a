# One undeletable object kept the erased rows of all others

**Found by** an independent reader of the code (a model).

**Symptom.** While the store refuses to delete one index object, GC deletes no data file, so every erased row stays.

**Cause.** A round tried all paths of one directory, and then ended with the first failure.

**Fix.** A round collects the outcomes of its deletions, and reports a failure at its end. It then records no sweep, so the purge waits, and each round repeats the deletions of the removed files.

**Test.** `undeletable_object_delays_a_purge_and_keeps_no_other_object`.
