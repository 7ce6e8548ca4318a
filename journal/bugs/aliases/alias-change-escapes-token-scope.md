# A limited token took an alias from a foreign table

**Found by** an independent tester (a model).

**Symptom.** An operator pointed an alias to a table outside a token's scope, and got 200. The token's overlapping call then took it back, in 139 of 300 rounds.

**Cause.** The route authorized the alias's table, and then committed without a condition.

**Fix.** The change carries the table that was authorized, and `apply` rejects it if the alias has another. The node then authorizes that one.

**Test.** `alias_changes_only_from_the_table_that_was_authorized`.

**Cost.** Concurrent changes of one alias to different tables no longer share a log entry.
