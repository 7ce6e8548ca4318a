# Tokens for some tables

**Problem.** In a user trial, one team's token dropped another team's table, and no log line said so.

**One place.** A check in each handler was the obvious design, and the one that a new route forgets. `http/call.rs` classifies a request before it is routed, and a route that it does not list
needs a token for all tables. Handlers get their table from that step and not from the path. A test sends every call of the OpenAPI document to a foreign table.

**Files.** Table names alone are not enough. A table's own directory cannot be registered elsewhere, but a file that was registered in place can, and it has that table's rows.

| Option | Why not |
| --- | --- |
| Refuse a file that another table has | It needs a search of all tables for each file, and leaves a file open until its owner registers it. |
| Let only tokens for all tables register files | Teams could not use the main way of loading. |
| **`paths` in the token's entry** | Chosen. It also bounds listings and backups. |

Checking the location of a sync is not enough either: a Delta log or an Iceberg manifest may list any absolute path. So the check is in the function through which a sync resolves every path.

**Log lines** are written when a request's record is finished or dropped. hyper drops a request when its client disconnects, which is what happens to the slowest searches, and a
drop can still commit after that.

## What a search pays

The server's CPU time for the cheapest search, on a table of 10 rows in a directory store: 16 connections, seven alternating runs of 16,000 searches, on a busy machine. The later build also has grouping and paging,
so the difference is an upper bound. In a profile, request ids and the latency by table took about 1% of the samples, and the token's hash and rules about 1.5%.

| Build | Least, µs | Median, µs |
| --- | --- | --- |
| Before, with `--token` | 70.6 | 72.6 |
| After, with `--token` | 74.2 | 76.1 |
| After, with `--token-file` | 74.5 | 83.9 |
| The same through an alias, whose log takes a second probe | 92.0 | 112.1 |
