# `--replace-source` abandoned the commits of a live Iceberg table

**Found by** an independent tester (a model).

**Symptom.** If a writer committed between the catalog's response and the node's listing, each later sync got `stale_metadata`. The command that a refusal printed had the same effect without a race, because it named one metadata file.

**Cause.** A replacement abandons every later metadata file, and the node cannot tell a live one from one that was rolled back. Only the catalog can.

**Fix.** A client with a catalog asks it again after the replacement. If it names another file that a plain sync refuses as stale, the client replaces again, up to 10 times. The command line prints the catalog's URL in the advice, and Python's advice begins with `replace_source=True`. A commit whose file exists at the listing and that the catalog accepts only after the whole sync is [still abandoned](replacement-abandons-commit-in-progress.md).

**Options that were dropped.** Replacing until two responses agree never ends beside a writer that commits faster than a sync. The times of files cannot decide, because no clock takes part in the binding.

**Cost.** One more request to the catalog. A stale replica that answers this request is believed, as it is for the first one.

**Tests.** `test_replacement_keeps_a_commit_after_the_response_of_the_catalog` and `test_command_follower_exits_at_a_response_of_another_table`.
