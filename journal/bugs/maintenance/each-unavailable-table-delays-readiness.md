# Each unavailable table delayed a node's readiness further

**Found by** an independent tester of the store's fixes (a model). Beside tables whose first entry got status 500, a node was ready after 66 s for one
table, after 152 s for 9, and not within 200 s for 40. [The earlier fix](nine-unreadable-tables-keep-node-unready.md) was incomplete.

**Cause.** `open_all_tables` opens the tables in sequence, each with the store's retries. The timeout began after the first round, and was checked only between rounds.

**Fix.** The timeout begins at the first failure, and is checked after each one. The tables whose log the listing could read come first, so they are still loaded.

**Cost.** The listing's own retries, and those of one table, come on top of the 45 s. The node is now ready after 65 s for 9 tables, and after 73 s for 40.

**Test.** `unavailable_tables_delay_readiness_by_one_timeout_and_leave_no_other_table_cold`.
