# Creations of an existing table blocked its appends

**Found by** an independent tester of histories (a model). With MinIO 30 ms away, 40 workers that each tried to create the table got 503, and so did appends.

**Cause.** A creation or drop took the committer's lock first, and held it during a probe and the reads of the key pointers.

**Fix.** It takes the lock only once it has an entry to put. Concurrent calls share the put of a missing pointer. That costs nothing.

**Test.** `creations_of_an_existing_table_delay_neither_each_other_nor_a_commit`.
