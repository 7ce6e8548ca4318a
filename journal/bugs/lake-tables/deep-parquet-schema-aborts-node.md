# A deep Parquet schema in a lake table aborted the node

**Found by** an independent tester (a model).

**Symptom.** A Delta checkpoint of 160 KB with 20,000 levels overflowed the stack. An append of the same bytes got 400.

**Cause.** The sync called the library for the footers of checkpoints, data files and position deletes, and so bypassed the check of the depth.

**Fix.** One decoder for all footers, and a lint against the others. Pages are reserved by their decompressed size. See [the decision](../../bounded-decoders.md).

**Cost.** A checkpoint with a footer above 32 MiB is refused, as a data file is.

**Tests.** `deep_schema_is_refused` and `page_above_the_memory_budget_is_refused` in `vlake-sync`.
