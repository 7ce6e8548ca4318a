# A lost log entry of a dropped table failed every keyed write to the next table

**Found by** an independent tester of replacements and keys (a model).

**Symptom.** Keyed writes got `data_loss`, while others worked.

**Cause.** The lookup of dropped keys needed the drop's entry, and the search for expired keys needed the write times of old entries.

**Fix.** Without the drop's entry, the keys come from all earlier entries that have not expired. The next entry's write time stands in for
that of a lost one, which can only delay an expiry.

**Cost.** The keys of the lost entry itself are unknown, unless a checkpoint has them.

**Test.** `test_lost_entry_of_a_dropped_table_blocks_no_keyed_write`.
