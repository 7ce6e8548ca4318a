# Locks on rows

## The problem

A change of many rows conflicts with each update of one of them, so it needs a lock to commit at all. The first lock covered the table. An independent tester (a model) showed that it [formed a convoy](bugs/updates/row-lock-convoy.md):
at 40 updates a second, 30 conflicts on one row led to 280 locks and 4,591 conflicts.

The guess behind the first design was wrong. It gave a rejection by a lock a quarter of a conflict's weight, so that a lock would rarely cause another. But one lock rejects every update in flight, and no weight above zero is stable
once that number is large. A weight of zero alone would let a stream of locks starve a write.

## The decision

| Question | Answer |
| --- | --- |
| What counts as a conflict? | A selection lacks a row that the previous one had. A wait for a lock counts only if that lock's owner changes one of the waiter's rows. |
| What does a lock cover? | The positions of the selected rows. A replacement locks the files that it removes. |
| What if a locked row moves? | `apply` adds the files of each update of a locked row to the lock. If a row has moved between the selection and the lock's commit, the lock gets the files of that interval, which is one commit long. |
| What if new rows keep matching the filter, and are updated at once? | An owner that has a conflict although it holds its lock renews it with all later files. |
| What if locks overlap? | A request is never rejected. Locks form a queue, and a change waits only for the overlapping ones before its own, so there is no deadlock. |
| When does a lock end? | With its owner's commit, when its call is dropped, or after its timeout. That is twice the age of the call, from 2.9 s to 30 s, so it doubles by itself while a write keeps losing. |
| Whose clock counts? | Each node's monotonic one, from when a row change on it first saw the lock. |

A waiter stages nothing and sends no commit until its turn. A replacement takes its lock at the first conflict, because it now blocks only the changes of its own files.

At first a replacement queued like any other write, and the least timeout was 1 s. In one simulator run with the latency of S3 and a partition, an update with an earlier lock then rejected its second attempt, and its lock expired during
its third, so it took 3.2 s. Its lock now goes to the front, and every lock lasts for at least a call's timeout.

## Options that were not built

These were judged on paper, and have no figures.

- **Lock ids.** They survive an update, so nothing would have to follow the rows. But each delete by filter would have to read the ids of its rows, only to be checked against locks.
- **Lock the rows and all later files, always.** It needs no rule in `apply`. But a queue on one row would block every recently written row, which under skewed traffic is most of the load.
- **Reject an overlapping request.** A large change then never gets its lock beside a row that is always locked.
- **A deadline on the wall clock in the lock.** A node would know the age of a lock that it has never seen. But a node whose clock is ahead would break every lock at once.

## What remains

The lock of a dead node delays the changes of its rows until its timeout, which is at most 30 s. The interval above can cover a few rows that were updated in the same moment, and their next update then waits too.
