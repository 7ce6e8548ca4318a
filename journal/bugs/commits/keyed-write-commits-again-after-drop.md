# The repeat of a keyed write committed into the next table of that name

**Found by** an independent tester of the known limits (a model).

**Symptom.** A repeated delete hid an acknowledged row of the new table.

**Cause.** A table begins with an empty key index.

**Fix.** A key that the table lacks is also looked up in the tables of that name that were dropped in the last 24 hours, and gets 409. The
first answer would tell a client that loads the new table with its old keys that the rows are there. The keys come from the last state of
the dropped table, or from its log once GC has deleted that. Keeping the key chunks longer would break the promise that the objects of a
dropped table go with its retention.

**Cost.** A program that creates a table again must not reuse its keys within 24 hours. A node's first keyed write reads the dropped tables.
With a retention below 24 hours that can be a day of log entries, and keyed writes get 503 until their retries have read them.

**Tests.** `key_of_a_dropped_table_commits_nothing_until_it_expires`.
