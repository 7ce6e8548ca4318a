# The history check on a congested store

## The problem

The check on Ceph failed in two of four runs on an otherwise idle machine, with two searches at a given snapshot that got 503. The store had stalled no write.

**The store was saturated.** A trace in the proxy showed 100 to 200 requests in flight throughout, so that each took 0.2 to 0.4 s. A call then has about ten round trips within its deadline.
Ceph itself used only one core. The virtual machine's idle cores woke late: they showed 50% steal time. With a busy loop of the lowest priority on each core, the same server answered 1,500 requests a second
in place of 420. That would make the check pass, and was not done: the promise must also hold on a store that is short of capacity.

To repeat the failure on any machine, a patch let the proxies pass a fixed number of requests a second, in one queue. A plain GET counted 0.7 and any other request 1.2.
At 1,100, the old code failed as it had in CI: all of its 19 failed calls named a snapshot.

## Causes

| Cause | Change |
| --- | --- |
| The replay of an earlier snapshot read its entry, the checkpoint root, the tombstone chunks 8 at a time, and then up to 16 entries, all of which the node had read before | A node keeps the entries that it has applied, and small chunks |
| Each GC round read every tombstone chunk only to drop the tombstones, and read the entries again | It reads no chunk, and takes applied entries from memory |
| A node that was behind loaded one side object in each round trip | It loads the small ones together |
| Up to 16 overlapping probes of a table each read the same 28 entries ahead. When three nodes resumed, 855 requests were in flight | The long read-ahead takes turns, and a probe starts from the newest head |
| GC and `verify` kept 32 requests in flight each in the class of commits, which has no limit, although the limiter's comment listed GC as background work | They have a class of their own, which falls to 4 requests |
| A creation or a drop took about 14 round trips | Its chain of entries comes from memory, and one read overlaps a write: 3 fewer |

## Results

Calls with 503 on healthy nodes, in one run each, with the check's own seed and workload:

| Build | 1,100 requests a second | 700 |
| --- | --- | --- |
| Before | 19 | 114 |
| With the first three changes | 8 | 48 |
| With the next two | 0 | 30, mostly creations and drops |

The changes within a step were not measured apart, and the last change was not measured with this patch.

## Rejected, and wrong guesses

- I first suspected the queue of replays, which the README lists for very many deletes. These tables have few.
- A cache for chunks of at most 32,768 ids came first. A default chunk has at least 262,144, so that would have helped only the tests. The bound is now a share of the cache.
- The background class for GC: it repeats a failed request for 300 s, and a caller of `verify` expects an error within seconds.
- A smaller fan-out while the limiter reports a full link: that signal fades once the limiter has accepted the queue as the store's latency.
- `verify` takes nothing from memory, because it must notice damage.

## What is left

At 700 requests a second, about 150 requests are still in flight, and 0.25 s each is too slow for a creation or a drop. 44% of them go to the log, mostly as probes and their checks, which no class limits.

**The history checks still fail on a slow machine.** These runs of all of CI had the same product code, on a virtual machine with no other work. Every violation was a call that missed its deadline. None was a loss or a wrong answer.

| Run | Steal time during the checks on S3 | MinIO | Ceph | Directory |
| --- | --- | --- | --- | --- |
| 1 | Not recorded | 1 violation, beside writes that stalled for 0.66 s | Passed | 64 violations, in a run that took twice its usual time |
| 2 | 40 to 57% of all cores | 154, with 1,795 stalled writes | 17 | Passed |
| 3 | 0 to 37% | Passed | Passed | 5 violations, in a run that took three times its usual time |

The failure on a directory is not explained. Its searches waited for owners that could not keep up with the rebuilds. I suspected the new bound on the cache's threads, but two runs with it and two without it all passed, in 91 and 95 s against 79 and 90 s.
Three further runs by itself passed too. After the third run of CI, [that bound was raised](bugs/server/hung-cache-disk-takes-the-store-threads.md).

Two checks on MinIO ran side by side on one disk: 037abcbd, optimized, had 21 violations, and a development build with all these changes had 11. So that check is no worse than before, and still depends on the machine.
Fewer cores for each check would probably avoid the late wake-ups. That too would change the machine and not the product, so it was not done.

## Deadlines on a store that answers slowly

All three checks then failed in one further run of CI. The check on a directory had [a cause of its own](bugs/searches/overlay-loads-wait-for-tiny-cache-files.md).
On MinIO, writes got 503 beside stalls of 0.5 to 1.3 s. On Ceph, reads of earlier snapshots got 503 while each request took about 0.3 s. No chain of requests is short enough for every such store,
so the question was what a call should get when its store answers, but too slowly.

| Option | Verdict |
| --- | --- |
| 503 at the deadline, as before | For a read it is wrong: the store is out of capacity, which the promise answers with 429. For a write it leaves the outcome unknown, and the client's repeat adds load |
| 429 for every missed deadline | Rejected. A hung dependency would look like an overload, and the checks could no longer find one |
| 429 for a write at its deadline | Only safe before its submission. The stalls began while entries were in flight. Not built |
| **A read gets 429 if the store was slow for 1 s of its time. A write gets as much more time as the store was slow, up to 12 s a step** | Chosen |

The store counts as slow during a small request that has *completed* after 150 ms or more, while the mean of similar ones is that high too. So an outage, a lost response and a slow tail add nothing, and such calls still get 503 after 2.9 s.
A search also gets 429 if the node's slices and pool jobs have waited for 1 s of its time, or if an owner has kept it waiting while it answered others. Before, only the queues at the instant of the expiry counted.

**This does not meet the promise for writes.** They succeed late where they failed, and the README lists that. CI's history checks enforce no latency limit, so they no longer fail on such a store, but would with `--latency-limit-seconds 3`.
One run on MinIO, on 8 cores of a saturated machine, had 1,172 stalled requests and no violation. Its slowest call took 7.0 s.

An independent tester (a model) showed that this hid more than I had written: on a store that was slow for other calls, a hung read got 429, which the check accepts for up to a quarter of the answers. Now a request of the call that has been silent for 2.5 s
[gives 503 again](bugs/backup/distant-backup-hides-a-hung-store.md). A hang inside a shared load, a commit or an owner can still look like an overload while that resource is also short. In the tester's run with varying latency, the slowest update took 33 s.

Wrong guess: that this round's changes had made the nodes slower. On the same cores, a development build of 6ef9239c logged 107 slow searches in the first 70 s of the check on a directory, and 3611df29 logged 157, in one run each.

## Probes on a congested store

**Built, and undone.** A node keeps four probes of each table in flight at any latency. In 9a7dea03, the time by which probes exceeded the fastest one, beyond 75 ms, added to their interval.
That [failed searches on a store that had only become slower](bugs/commits/spaced-probes-fail-searches-on-a-slower-store.md), and its gain was small.
Behind a proxy that passed about 500 requests a second, in one run each side by side:

| | Before | After |
| --- | --- | --- |
| Requests to the log in flight | 68 | 52 |
| Reads of data files in 260 s | 22,244 | 32,692 |
| The two longest rebuilds | 113 and 134 s | 87 and 99 s |
| The median request | 0.31 s | 0.31 s |

I expected a shorter queue. The check's clients wait for their answers, so they used the freed capacity. At that rate, a rebuild is a chain of over 100 round trips, and a flush of deferred rows can exceed the check's timeout of 60 s.
That happened once on an unthrottled Ceph, on 8 cores of a saturated machine, where [a restarted node](bugs/maintenance/restarted-node-abandons-an-old-build.md) also abandoned the build.
