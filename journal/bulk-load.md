# A table that grows severalfold at once

## Problem

In 0.1.0 a write was visible with its commit, and searches scanned it exactly until an index covered it. While 100 million
rows were registered, 165 of 1,645 searches were answered within 5 s. The same happened to any table that grew by over a quarter.

## Where the rows wait

Rows must be indexed before they are visible. An entry holds its file id, ids are assigned by the commit, and coverage is one
prefix of the ids. Only the last option was built. The others failed on paper.

| Option | Why not |
| --- | --- |
| Writers wait while the uncovered rows exceed a budget | One call can register 100 million rows |
| The writer encodes its rows with relative ids, and commits files and run together | Every reader of a delta needs an offset. The commit must also cover all uncovered files before it, and at 100 commits a second there are always new ones, so small writes would have to pause. A build that holds such rows needs an offset in its base runs too, on the hot path |
| Runs may leave gaps in the coverage | Overlays are append-only, and "uncovered" would no longer be a range |
| Ids are assigned at once, and the files stay invisible (chosen) | No run format changes, and the indexer's usual deltas and builds do the work. Pending files are in the catalog, so they survive restarts and show in the status |

The chosen design has three consequences.

- **Ids no longer give the order of effects.** A delete that commits while a write is pending has a higher `file_id_end`, but
  comes first. So a tombstone records the files that were invisible. That is read only when an id matches.
- **A load that waits for a build must not hold up later deltas.** At 768 dimensions, one commit a second fills the scan
  budget in 22 s. So deltas skip deferred files. Whether a write is deferred is fixed by its commit: if the indexer decided,
  a delta of one generation could hold rows that the other generation's catch-up had skipped.
- **A skipped file cannot become uncovered**, because the coverage has passed it. If indexing stops, its release appends it
  again under new ids. The old ids stay void.

## Admission

The first version let `apply` reject a write for which the index had no room. But a forwarded copy of a rejected command may still
apply later, after the client got 429. Now `apply` only routes, and the writer waits before it commits. Each node bounds the rows
that it has in flight, because its head does not show them.

A live table's small commits must never wait behind a load. Two thresholds, with bulk writes stopping at the lower one, do not
help against 64 clients whose writes are all small. A reserved rate does: each node commits 2 million components a second
without any check.

Tripling through deltas and folds writes the index about five times, and 0.1.0 needed one build. So a client that knows the size
of its load defers it, and gets one build again.

## Sixty-four clients

`add-files` kept the p99 at the first attempt. Sixty-four appending clients took four, each measured once on a saturated machine, with 2 million
rows added to 1 million and S3 latency.

| Version | Searches a second | p99, ms | Refused |
| --- | --- | --- | --- |
| 0.1.0 | 300 | 2,032 | 24% |
| A queued write is released after 1.7 s | 500 | 1,442 | 27% |
| No release for lateness; all writes are queued for 2 s after one exceeds the budget | 300 | 387, 222 | 0%, 1% |
| A write is admitted before its staging or never direct; release again, with a queue limit that follows the waits (chosen) | 300 | 148 | 1.7% |

The first version released half of all rows, and each release slowed the node further. The second read the store in most searches: a write
that became direct only at its commit had not been sent to the query nodes. It also let an ordinary append wait 30 s for a slow first build, so
the timeout had to return.

On an idle machine, at 600 searches a second on 2 cores, that version had a p99 of 161 and 94 ms, and refused 7.5% and none. Each change below
includes those above it, unless it says otherwise. Runs of one version differ twofold.

| Change | What the profile showed | p99, ms | Refused |
| --- | --- | --- | --- |
| Only a limit of one decoding for two threads | | 162 | 1.7% |
| Only a floor of the delta budget of 32 MiB, in place of 256 | The deltas had twice the rows of the base runs, and searches scanned up to 1.9 million rows | 88; 87 | 3.4%; 0.3% |
| A floor of 64 MiB, and that limit. The load takes 38 s in place of 22 | | 55; 58; 83 | None; 2.3%; 1.3% |
| Writes are queued once a quarter of the scan budget is in use, and uploads are copied in turns | The exact scan took a fifth of the CPU time of the first seconds | 102; 131; 105 | 0.8; 0.8; 0.9% |
| Background priority for concurrent decodings, in place of the limit | | 73; 70; 256; 80 | 0.9 to 2.3% |
| An upload allocates its buffer in its turn | Every run had stalled for 350 ms at its start | 72; 91 | 1.0; 2.9% |
| A quarter of the scan budget in flight, in place of half (chosen) | | 74; 97; 55 | 0.4; 0.6; 0.6% |

**Wrong guess:** that copying the bodies caused the stall. It was the first touch of 64 buffers, each a fault of a huge page. The remaining refusals come from
searches that scan whole overlays; cells for delta rows are next. Commits at 100 a second kept their p99 of 485 ms with the lower threshold.

With one call that registers the same rows, 0.1.0 had a p99 of 2,916 ms and refused 62%. It is now 38 ms, and none is refused.

## Wrong guesses

- **That a floor of 1.4 million delta rows is harmless.** A node with 256 MiB folded 2 million rows into the 8 clusters of a first model. Writes now
  wait for the rebuild at four times the trained rows.
- **That every pending write can take effect when it becomes visible.** That holds while its call is open. A deferred call has returned, so a later
  delete must hide its rows. Its tombstones now apply, do not retire before a build has the rows, and follow a release to the new ids. A
  deferred upsert would need tombstones out of order, and is refused.

## Restarts of a build

A deferred load begins a build with its first write, and keeps arriving.

| Option | Outcome |
| --- | --- |
| Wait for a pause in the ingest before a build | Not built: endless ingest has none, and a burst can follow the start |
| Restart whenever the table grows by a quarter | Not built: a late restart loses most of a build, and the waste adds up to several |
| Restart when it doubles, and nothing else | Not built: a load that ends at 1.9 times needs a second build |
| Assign the rest with the old model, and never restart | Not built: clusters of 8 times the size, and a second full build at once |
| Restart when it doubles, until `assign` ends; then put the rest into the base runs | Each restart doubles, so all of them waste less than the last build's own first steps. But a load of 2.5 million rows got a model of 1.3 million, and a second build after 5% more rows |
| The same, when it grows by a fifth (chosen) | The waste that had ruled this out costs no time: the restarts happen while the load still runs, and a build would run then anyway |

Fast ingest could outgrow every attempt, so restarts end after 10 minutes.

All nodes must agree on the files that a build adds. A step of one task that reads the head would add a barrier, about 150 ms on
S3, twice in each build. Instead each task's marker records the head that its node saw, and the next step takes the maximum.

The simulator's builder with ten times the latency, against files of 2 rows, has 120 s to publish.

| Version | Time in `extend` | Published |
| --- | --- | --- |
| Up to 3 rounds, tasks sized by rows | 71 s for the first round, in 52 tasks | No |
| Tasks sized by rows or by files, whichever costs more | 24 + 17 + 13 s | No |
| One round (chosen) | 24 s | After 84 to 96 s |

Later rounds gain little: most of the final backlog arrives during `finish`, which no round can shorten. For the
same reason catch-up rounds end when they stop shrinking.

## A repetition with `defer`

A review found a wrong answer. An append was waiting for its delta, and its repetition with the same key and `defer=true` returned at
once. The write still counted as unacknowledged, so a later delete did not hide its rows. Such a repetition now waits until the rows are
visible. Without that, `deferred_repetition_of_a_queued_append_returns_only_when_it_is_visible` finds 240 rows where 200 are expected.
The random scenarios missed it because they never send `defer`.

## The waits and restarts as built

A writer waits before its commit while
deltas, uncovered rows and queued rows together exceed the delta budget, or while the last two exceed two scan budgets. It also waits for the
rebuild of a table that has four times the rows of its model's training, and more than a scan budget. Each shard that a fold
commits makes room. A write within the scan budget waits for a fold or a rebuild for only half of its timeout, and then commits. It is
refused only while the queue for deltas is full and the leader has a delta to build, or while a first build is registered and the uncovered
and queued rows exceed eight scan budgets. The waiting writer asks the table's leader twice a second whether it reaches the store and whether its latest
work succeeded. If not, it commits directly, or releases its pending write.

A committer asks the nodes for their open write calls, and releases a pending write that none reports within 200 ms. For a deferred one, it asks again for up to 500 ms.

A deferred write begins a build. If one is running:

| It arrives | What happens |
| --- | --- |
| Before `assign` ends, and since the build began a deferred load has grown the table by a fifth, or ordinary commits have doubled it | The leader abandons the build and begins another, for up to 10 minutes after the generation's first build |
| Before `assign` ends, otherwise | `extend` puts it into the base runs |
| Later | The next build takes it |

Visible rows beyond the delta budget remain only from writes that were committed while nothing was indexed. They get no deltas, and
go into base runs in the same way. A first generation covers them with deltas if they take between 1 and 16 scan budgets. Every step is finite, so a generation is published under any rate of ingest.
