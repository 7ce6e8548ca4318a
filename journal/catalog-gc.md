# Garbage collection that does not grow with the table

## Problem

The simple round lists everything, computes everything reachable and deletes the difference. At 10 million
files that is 10,000 list requests, and replaying a day's retention is 250,000 reads. Under a retention of
60 s a round runs every 6 s. It must also remove a replaced generation, which is as large as the index,
without waiting for the 10 minutes of the fence.

## Options for finding garbage

| Option | Why not |
| --- | --- |
| A list of released objects in the state | About 10 MB in every checkpoint at a day's retention. It also misses orphans. |
| Follow the log from a stored cursor | Misses orphans too, and one lost delete leaks forever. |
| List and compare, with bounds on both | Chosen. |

The three bounds:

1. Data files are in directories by the snapshot that they were staged under. A file is either committed or
   an orphan for good once the fence has passed it, so each directory is listed about once. Each chunk of
   the file list records its range of those snapshots, so only one or two chunks are read.
2. The replay stops where the fence reaches `oldest_snapshot`. Nothing staged under an expired snapshot can
   be added after that point, and younger objects are left for a later round.
3. An object that an expired snapshot referenced cannot be added again, so it goes without the fence. Build
   objects are named by their build, so they go when it has ended.

A wrong first plan was one directory for all objects of a build. Because of bound 2, a finished build's
spills would then have stayed for the whole retention: the replay has not reached the publication, and so
cannot tell them from published runs. Scratch objects have their own directory, which `apply` refuses.

Two more mistakes showed at 10 million files. A round selected chunks by the range between its oldest and newest
candidate, so one old file index made it read them all; it now selects by the set of candidates. And the in-memory
store listed directories by visiting every object, under its lock, which distorted the benchmark itself. With both
fixed, a round makes 618 reads at 10 million files and 507 at 1,000. Their gains were not measured apart.

## The age of a snapshot

An entry's timestamp can be older than its commit, so it cannot start the retention of its predecessor. A
marker for each commit would double the puts. But entry N+1 is a marker for N, since its writer had read N.
Only the last entry of a burst needs a real one. Markers written by GC rounds alone would not do: a
snapshot must expire in the first round that runs 3 s after its retention, even if no round ran before.

## Idle tables

An expiry is a commit, which supersedes a snapshot, which must expire in turn. That chain cannot be avoided.
With the fence as a separate commit, each commit would start two chains, and an idle table would soon get
one in every round. The fence therefore moves only together with an expiry, or when it is 256 snapshots
behind.

## The schedule as built

The committer writes a marker when no entry follows within 0.5 s, or longer under a long retention. The second that is added to an age covers the resolution of S3's timestamps. `vlake verify` uses the same reachability function as GC.

A round lists `objects/`, the data buckets that the fence has passed since the previous round, and one
bucket at random, for uploads that ended late. Index nodes run a round every tenth of the retention,
but at least every 5 minutes and at most every 5 s. While a table does not change, they skip rounds until
a snapshot can expire. Once the snapshot of its last change is the oldest, rounds are 10 minutes apart
and back off to one a day. The commit of an expiry is itself a snapshot, with the same rows and index,
so the snapshot before it may outlive the retention.
