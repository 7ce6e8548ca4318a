# A table that grows severalfold at once

## Problem

Registering 100 million rows in 8 s let the first build begin at 12.5 million. The other 87.5 million became
catch-up deltas, on the leader alone. A delta's entry takes 152 bytes of a query node's memory at 64 dimensions,
against 22 for a base run's, and a search scans all of a cluster's. No search was answered, and merges filled the disk.

## Options

| Option | Outcome |
| --- | --- |
| Wait for a pause in the ingest before a build | Not built: endless ingest has none, and a burst can follow the start |
| Restart whenever the table grows by a quarter | Not built: a late restart loses most of a build, and the waste adds up to several |
| Restart when it doubles, and nothing else | Not built: a load that ends at 1.9 times leaves nearly half in deltas |
| Assign the backlog with the old model, and never restart | Not built: clusters of 8 times the size, and a second full build at once |
| Restart when it doubles, until `assign` ends; then put the backlog into the base runs (chosen) | Each restart doubles, so all of them waste less than the last build's own first steps |

A build restarts only while no index keeps up with the new rows, so a slow rebuild beside healthy deltas still
publishes at its first attempt. Ingest at over 1.8 times the build rate could double the table during every
attempt, so restarts end after 10 minutes.

The limit of a quarter is three times what folds leave in deltas. It applies only if the uncovered rows alone
are large. Otherwise slow folds would stop the deltas of small commits, and turn slow searches into exact scans.

## Agreeing on the new files

A step of one task that reads the head would add a barrier, about 150 ms on S3, twice in each build. Instead each
task's marker records the head that its node saw, and the next step takes the maximum. The same mechanism lets all
nodes share the catch-up deltas. Only a test shows that they do; its gain in time was not measured.

## Wrong guesses

The simulator's builder with ten times the latency, against files of 2 rows, has 120 s to publish.

| Version | Time in `extend` | Published |
| --- | --- | --- |
| Up to 3 rounds, tasks sized by rows | 71 s for the first round, in 52 tasks | No |
| Tasks sized by rows or by files, whichever costs more | 24 + 17 + 13 s | No |
| One round (chosen) | 24 s | After 84 to 96 s |

Later rounds gain little: most of the final backlog arrives during `finish`, which no round can shorten. For the
same reason catch-up rounds now end when they stop shrinking, where there were always up to 8.

## Result, and what is left

100 million rows are covered after 158 s, with two restarts, and the store then holds only the data and the index.
With 30 million on 4 cores, the load was too slow to double the table during the second build and ended after its
`extend` began. Few searches were answered on its generation, so it probably left a bulk backlog. A third
build followed: 76 s in all, of which that one took 51.

Searches time out until then, because the backlog must be scanned exactly. They also keep the query nodes busy
while those should load the new generation. [Sharing their pass and refusing the excess](shared-scan.md#the-bulk-backlog) followed.
