# Aliases

**Problem.** In a user trial, a change of the embedding model meant deploying every client again. An alias must change atomically and be as fresh as a commit. It must
cost a search of a plain table nothing, and a search through it no round trip.

None of the rejected options was built.

| Option | Why not |
| --- | --- |
| One object for each alias, replaced by a put | A put that times out may be applied at any later time, and undo a newer change. On MinIO, constant reads of a key starve its writer, and a cancelled put can destroy the object. |
| A small log of its own | It needs the shared probes, the MinIO entry locks, the idempotency keys and the checkpoints again. |
| An alias as a state in the log of its name | A table and an alias could never have one name. But every holder of a table handle would have to expect a head that is an alias, and one that forgot would answer from an empty table. |
| An alias that hides a table of its name | Clients of a table could move without a new name. But then every search of every table must probe the aliases. |
| **One hidden table whose state has the map** | Chosen. It takes one change type and one field. |

The price is that names span two logs. At first a race could create a table and an alias with one name, which [reservations](table-names.md) now prevent.

A search runs on the cached table of its alias while the probe of the aliases runs, and again if that finds a change. For a name that is not a cached alias, the aliases are read only
after the call has found no table. Other calls resolve the name first, because a write cannot be taken back.

A call is repeated only if its body is small. The first version kept every body for that, so a bulk append held its memory while it waited for a rebuild. A large call therefore gets 503
on a node that has not yet heard that the table of its name was dropped and replaced by an alias, and its client repeats it. It first got 404, which no client repeats.
Reading the table's head before the body would avoid both, but add a round trip to each large write.

**Calls of several requests.** The first design resolved the alias in each request. A batch of searches pins the snapshot number of its first response, and after a switch that number
is an old snapshot of the other table, with deleted rows. So responses name their table, the command line keeps to the first one, and Python resolves the alias before such a call.

## The stored form

The aliases of a store are the map `aliases`, from an alias to a table's name, in the state of the table `_aliases`. The first table or alias creates that table, with
dimension 1. It has no rows, no listing has it, and only an activation can name it. Its log, checkpoints, activation and GC are those of any table, and no backup
has it. Other states omit the field.

[The format](../docs/format/catalog.md#aliases) has its changes.
