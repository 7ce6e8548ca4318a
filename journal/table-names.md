# One namespace for tables and aliases

**Problem.** A creation, a drop and a change of an alias each checked one log and committed to another. Two concurrent calls left an alias of a dropped table, or one that a
table hid, in 39 or 40 of 40 rounds (a tester's figures). No commit spans two logs, and a node can die or pause between any two steps, so a fix must neither wait for it nor trust a clock.

Only the chosen option was built.

| Option | Why not |
| --- | --- |
| Check again after the commit, and undo | A node that dies before its undo leaves the broken state, and a drop cannot be undone. |
| A reservation that expires | A paused node's put can arrive at any later time. |
| A reservation that others always complete | Right for a creation. But a drop that got 503 would happen days later, after acknowledged writes. |
| A drop's reservation holds for the next N log entries, which a competitor fills | On a busy table the drop starves unless N grows, and the competitor pays N puts. |
| Only the change of an alias has two phases, and fences both tables' logs | A creation would need no commit to `_aliases`. But a name without a table has no entry that could serve as a fence. A new kind of entry would break "a creation directly follows a drop", on which keys, GC and backups rely. |
| **A creation or a drop reserves its name. Others complete a creation, and fence a drop** | Chosen |

## The protocol

1. A creation or a drop reads `_aliases`, then the table's head, and looks up its key. Only then does it check the aliases, so a repeat gets its first answer.
2. It commits `Reserve` to `_aliases`, which `apply` rejects if an alias has the name (creation) or points to it (drop).
3. It puts its entry, but only while the table's last lifecycle entry and `drop_fence` are those that it had read. Otherwise it reserves again.
4. It commits `Release`. If that is lost, the reservation stays and blocks nothing.

A change of an alias settles the reservations of its two names. A creation's reservation has the content and the position of its entry, so the change writes that entry if the position is free.
The creation has then won, and its own node finds its key. For a drop, the change commits `FenceDrops` to the table. Either the drop's entry was first, or it can no longer be written.
The change then commits on the condition that neither name was reserved since. A drop also completes a reserved creation, which would otherwise take effect after it.

A reservation can come and go between that check and the commit, so the map of reservations cannot decide the condition. One counter for all names would starve aliases in a store that
creates tables constantly. So each `Reserve` leaves a record among the recent keys, and a checkpoint in between counts as a conflict.

## Costs and limits

- Each store now has `_aliases`, from its first table on. A creation and a drop take two more commits, and the first creation also creates that log. One node with `--store-latency s3` ran on a busy
  machine, three times each, alternating with the release build of 6ef9239c (the new one was a dev build). The median of five creations rose from 0.26 to 0.29 s to 0.36 to 0.39 s, and a store's first from
  0.23 to 0.42 s to 0.57 to 0.77 s. The median of five drops was 0.22 to 0.58 s, and is 0.35 to 0.48 s.
- A creation that got 503 can appear when someone later uses its name in `set-alias` or `drop-table`.
- In a copy of a store, `_aliases` is read-only until it is activated. No alias can change then, so creations and drops [record their intent in an object](bugs/aliases/alias-and-table-share-a-name-in-a-copy.md) in place of a reservation.
- `Node::create_table` and `Node::drop_table` take no reservation, and the simulator uses those. `names.rs` in the tests of `vlake-node` races the others under store faults.

## A call keeps its table

A name is not an identity: an alias changes, and a dropped table's name is used again. So a request can carry the table's uuid in `Vlake-Table-Uuid`.

| Decision | Alternative | Reason |
| --- | --- | --- |
| The uuid | The name and `Vlake-Seen-Snapshot` | Snapshot numbers rise only within one name, and an alias can take that name. |
| A write is checked where it commits, through a task-local | A check when it arrives | A pause between the two is the bug. A parameter would have to pass through every write path. |
| A read is checked afterwards, against the cached head | A probe before it | No request, and a search needs no change. |
| Python sends the uuid that it saw last, and reads the status only after a refusal | A status call before each call | No round trip for a plain table. A write through an alias still reads the status first: after a lost response, a refusal cannot tell an outdated uuid from a later change. |
| Python follows a name to a later table if nothing was applied | An open table is bound for good | Programs that drop and create a table keep their objects. |
| A Python cursor begins with its table's uuid, which the object must have seen | It begins with the table's name | Applications pass cursors to their users, who could then name any table of the token. |
| `snapshot=N` through an alias goes to the table that last returned N to that object | Refuse it once the alias has changed | That would refuse each later pair of `search` and `get` in a long-lived process. |
