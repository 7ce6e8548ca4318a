# A node on a copy of the store

**Partly superseded.** Nodes now prove a shared store [by groups](store-proofs.md), and a copy is read-only until it is [activated](activation.md).

**Problem.** A node that was started on `cp -R` of a live store had the peer secret and fresh heartbeats, so it joined the live
cluster. Live nodes forwarded commits to it and installed its entries. With 3 nodes and 12 tables, 4 tables lost acknowledged
rows, their logs read 1, 2, 6, 7, 8, and `verify` was clean. Shared probes, hints, pushed files and search calls trust a peer in
the same way, and a copy diverges under equal snapshot numbers.

| Option | Verdict |
| --- | --- |
| An identifier of the store in a file | It is copied too. |
| Compare the store's URL or path | Two mounts of one store differ, and a copy on another machine can have the same path. |
| Read each forwarded or announced entry from one's own store | It adds a read to every commit on every node, and does not cover probes or searches. |
| Each process writes a token once, and its peers look it up | One copy in each direction, such as a backup and a partial restore, passes it. |
| A new challenge that the peer reads | A continuous sync from the live store delivers it. |
| A new challenge that the peer overwrites, and every call names the process that passed | Chosen. It costs five small requests for each pair of processes, once, and 8 bytes a call. |

The check is in `Cluster`, so no service can forget it. Naming the process matters as much as the proof: a member that restarts
on a copy has the same address, and would otherwise serve calls until the next ping.

With the proof, the same steps lose no row, also while `cp -Rn` runs in a loop, and each side forms its own cluster. A sync in
both directions that is faster than a peer call would pass. It also overwrites both logs, so nothing can be promised there.

## What the log does about it

A sync into a store whose own nodes have committed mixes two histories, and so does a gap that later commits fill. Each entry now
names its predecessor's nonce, and a mismatch is `data_loss`. The search for the head takes the last entry that it sees, where it
had stopped at the first absent one, and `verify` lists the log.

## Keys of drops and creations

They were found by walking at most 32 entries of the chain of drops and creations. Walking all of the last 24 hours would take
26 ms an entry on S3, in sequence. Each key has a pointer object instead. The next drop or creation writes it, not its own, so
no crash separates an entry from its pointer, and the same loop indexes a log of 0.1.0.
