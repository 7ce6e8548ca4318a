# On Azure, a backslash gave a blob a second path

**Found by** an independent tester (a model).

**Symptom.** `exports\a.parquet` and `exports/a.parquet` were both registered, so the rows were there twice. A token also named another table's data file that way.

**Cause.** The server takes a backslash for a slash, and every check compared text.

**Fix.** A registration, listing, sync or backup that names such a path gets 400. A refusal of reads in the store's client was rejected, because files that are already registered that way would become unreadable.

**Cost.** A Windows client must send slashes.

**Tests.** `backslash_is_refused_only_on_azure` in `vlake`.
