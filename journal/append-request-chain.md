# The store requests of an append

**Problem.** An append on MinIO took eight requests in sequence: two for the probe, three for the data file and three for the log entry. It also waited for the put in flight twice,
in the probe and in the committer's queue. At a distance of 60 ms its median was 0.76 s, against 0.39 s at 081f52b, whose shorter paths [lost data](bugs/s3-servers/hedged-put-destroys-acknowledged-file-on-minio.md).

The bound with safe uploads is three round trips for the file, two for the entry, and on average one for the put in flight: 0.36 s.

| Option | Saves, in round trips | Verdict |
| --- | --- | --- |
| Send the probe's read and listing together | 1 | Not built. It adds a listing to each probe that finds an entry, and keeps the wait for the put in flight. |
| Upload beside the probe, and compare the heads before the commit | Up to 3 | Not built. The probe can outlast the upload, because it pauses during a put. |
| Run the write on the cached head, and use the probe only after a refusal | 2, and the probe's pause | Chosen, for up to 256 KiB on a node that gets announcements. To the commit, an old head looks like a slow write. |
| Start the entry's upload at any time in advance | 1.5 | Removed earlier: an upload from before an outage [keeps the lower parity](bugs/s3-servers/rolling-restart-of-minio-loses-acknowledged-writes.md). |
| Start it beside the previous put, or with the write's permit, and abort it after five round trips | 1.5 | Chosen, only where a start takes over 20 ms. The time in which an outage can lower an entry's parity grows from two round trips to at most seven. |
| A plain put of the data file | 2 | Rejected: a hedged put can destroy the file. |
| A conditional put in one request, with a new path for each attempt | 2 | Chosen later, for objects of up to 1 MiB. See below. |

With the first two that were chosen, the median of 15 appends a second on five nodes fell from 0.79 s to between 0.40 and 0.43 s in five runs, in development builds on an overloaded machine. The two were not timed apart; the savings above are counts.

**What failed.** The first version also used a cached head from before the table's first generation, for which the gate has twice the limits. Four nodes then exceeded the scan budget
in the simulator, so such a head is not used while a first build runs. A file with skipped rows records its head, and always probes.

## A path for each attempt

An optimized build still took 0.41 and 0.44 s, because each of the six round trips also takes MinIO and the proxy about 10 ms.

The upload of three requests only protects an object from a second attempt on its key. But a staged file's name is random, and nothing refers to it before the commit. So each attempt now gets
a name of its own, and the commit records the one that succeeded first. That removes both objections to a conditional put: a stalled attempt locks only its own key, and a rejection is repeated under another name.
The condition makes a late copy of the request harmless. An attempt runs to its end, because a cancelled one can leave a fragment that no request shows.

By itself, this lowered the median to between 0.29 and 0.34 s in six runs of a development build on three cores of an overloaded machine. At a distance of 200 ms, where 14% of the appends
once failed, all 720 of three runs succeeded. One of those had a stopped committer, and its slowest append took 2.83 s. A hedge leaves one more object for the garbage collector, and query nodes read a file whose name has changed from the store.

## The checks of the log

The checks for gaps and for a restored table had made a search after 6 s of idleness cost 4.7 reads and 4 listings, where 081f52b had one read. A commit waited 10 ms for reads
that take longer on S3. These are an independent tester's figures (a model), on Ceph with the latency of S3.

| Option | Verdict |
| --- | --- |
| Check in the background, or once a minute | Rejected. The first search after an idle period could then answer from before a gap, and a commit could fill it. |
| One listing of the parent directory in place of two | Chosen. A listing after the head's key also shows the later directories. On a server without byte order it read up to a million entries, so such a server still gets both listings. |
| Overlapping probes share the listing | Chosen, for 100 ms. Unlimited sharing let a stalled listing fail the probes that should hedge it, which two tests showed. |
| The committer starts the listing when it grants a permit | Chosen. It then runs beside the upload. |
| No wait for the neighbors after three slow checks | Chosen. On such a store the wait never had their result. The parent is still checked beside the put, and the successor by the probes and the listing. |

So the protection is the same, and a search after an idle period still waits for one listing, beside its three reads. I did not repeat the tester's measurement.

## The schedule of the checks, and writes on a cached head

A node finds the head by probing entry numbers, 16 in parallel.

| When | Check |
| --- | --- |
| A put of N+1, and a read of new entries | Entry N still has its nonce, and no entry follows an absent one. A put waits 10 ms for this, and then runs beside it. After three checks that took longer, it does not wait. |
| A probe, once the last check is older than 1 s or than 50 times its duration | The same, for entries N and N+2 |
| A probe or a put, once the last listing is older than 5 s or, without peers, than 1,000 times its duration | One listing, which runs beside the probe's read, shows no entry behind an absent N+1. A store that [does not list in byte order](../docs/storage.md) gets two: one of that entry's directory, and one of the names of its siblings. A node that is not idle repeats it earlier, in the background, and a committer starts it when it grants a write's permit. |

So a running node that gets no announcement notices a gap after its head up to 5 s late.

A node that reaches all its peers starts a write of up to 256 KiB on its cached head, beside a probe. Only a refusal and the receipt of a write with a client's key wait for
that probe. If it finds a newer head, a refused or repeated write starts again there. If the key is in an entry after the cached head, and the probe finds
the table dropped, the write gets 503, because the commit may be its own or an earlier call's. Every write belongs to the table that its probe finds.
So a node that pauses before that probe has read the log treats the write as one that has arrived after the pause, even if the table was created again meanwhile.
