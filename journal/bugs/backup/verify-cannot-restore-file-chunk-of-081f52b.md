# `verify` could not restore a file chunk that 081f52b wrote

**Found by** an independent tester of operations (a model).

**Symptom.** A table of over 4,608 files was upgraded from 081f52b, and lost one `.files` object. `verify` named it and never restored it. f488cb4 does the same.

**Cause.** A restored record must match the checksum in the path table. For version 2, the comparison cuts off the fields of version 3. It cut three, but `load_snapshot`
had become the fourth.

**Fix.** It cuts four. The test decodes literal records of version 2, so it fails if another field is added without the count.

**Cost.** None.

**Test.** `record_block_of_version_2_matches_the_records_that_it_decodes` in `vlake-catalog`.
