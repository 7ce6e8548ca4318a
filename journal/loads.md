# Loads in the log

## The problem

An input above one request takes several commits. The command line and Python each had a protocol for that, made of idempotency keys, and the two differed.
`ingest` kept a record in a local file, used one key for each batch, asked for a key with an empty Parquet file, revoked a key with an empty delete, and fenced
other loads with another empty delete. Each bug report added a step, and three wrong answers stayed:

| Wrong answer | Cause |
| --- | --- |
| [A delayed batch repeats the rows of an upsert](bugs/loads/late-ingest-request-duplicates-upserted-rows.md) | A fence on every attempt starved running loads, so the fourth attempt had none |
| [Rows with one id change their order](bugs/loads/ingest-reorders-rows-with-one-id.md) | Concurrent batches committed in any order |
| [Python accepts a reused key](bugs/python/python-accepts-key-of-first-part.md) | The key was bound to the first part only |

The node could not tell a running load from a stopped one, because it did not know that loads exist.

## The design

The state lists the open loads. Each has a key, the digest of its input, an epoch and its next row, and `apply` accepts a part only with that epoch and at that
row. This combines Delta's `txn` action with SlateDB's writer epochs. The committed rows are a prefix of the input, so one number describes the progress.
An upsert does not guess whether another load has stopped: it is refused, and the operator aborts that load.

| Decision | Alternative | Reason |
| --- | --- | --- |
| A part is an append with two headers, stored as a `GatedWrite` | A route and an operation for parts | The body budgets, the gate, pending writes and the delete history work unchanged |
| Offsets count input rows | Indexes of parts | Python chooses its parts by the node's size, and can now resume on a node of another size |
| A load has a `finish` call | It ends with its last part | A client that dies in the final flush, or loses the last response, would find no load, and add all rows again |
| A failed `finish` is a warning of `ingest` | An error | The load may have finished, and a retry without the key would add all rows again |
| An expired load with rows stays in the state until an operator aborts it, and a full table refuses new loads | It leaves with its key; it leaves when its capacity is needed, as at first | A rerun would silently repeat rows. The local record had refused that. |
| A list of 100,000 hashes counts as overlapping with any other | Compare it as a sample, as at first | A sample cannot prove that two inputs are disjoint |
| An epoch is at least 1,000 times its snapshot | The snapshot itself; a counter from 0 | Several loads can begin in one entry, and a recreated table must not repeat an epoch |
| The node stores up to 100,000 hashes of a load's paths, and as many of its batches | The smallest 512, as at first | That sample missed one shared batch of 5,000 nine times in ten (calculated). All loads of a table now take at most 9 MB. |
| A path's hash includes the host name | The path alone | Workers that load other rows from `/tmp/out.parquet` would refuse each other |
| The node refuses a key whose `KEY/0` to `KEY/3` an earlier release has used. | Commit the missing batches as a load, which was built and [deleted](#stopped-loads-of-c75ed3f); send the missing batches with their old keys | Such rows are no prefix of the input. Batches with the old keys would be plain appends, which an upsert cannot exclude. |

A prototype fixed only Python's key, by sending `Vlake-Load-Hash` (24 lines). The study that proposed this design estimated four days, and had not measured ordered commits.

## Ordered commits

Parts are staged concurrently. If each then waited until the head had its predecessor, a load would commit one part for each put. So a node submits a part as
soon as it has submitted the predecessor, and both can share an entry. A part waits before it asks the gate for a permit: with a permit, it could keep its
predecessor from getting one. It still holds its body's memory, so it gives up after 2 s with `part_out_of_order`, and the client sends the next 32 parts one at a time.
That code is a 409, because the clients' automatic retries of a 429 would take the memory again.

**A wrong guess.** The first version woke the successor just before it queued a part, and let a refused part wait for the head. I expected such refusals to be rare.
But with 256 KiB parts, `--concurrency 16` and S3 latency, a load took 9.7 to 11.4 s, where c75ed3f took 2.0 to 2.3 s. From reading: the successor ran on another thread and
overtook its predecessor, and one refusal caused that of all parts behind it, which then committed one at a time. Now a part wakes its successor after the first poll of its
commit, and refused parts form the same chain again. The two changes were only measured together. The tests on a paused clock have one thread, and had not shown the problem.

## Measurements

One node with a directory in memory, and its client, share three cores of a busy machine. The rows have 128 random dimensions. The latency is that of `set-latency s3`. Old (c75ed3f, release)
and new (`--profile quick`) ran alternately, three times each, and the table has the ranges. Except in the last row, the node has no index role, so that the commits dominate.

| Load | Latency | c75ed3f (s) | Loads (s) |
| --- | --- | --- | --- |
| `ingest`, 100 rows | None | 0.04 to 0.07 | 0.04 to 0.06 |
| `ingest`, 100 rows | S3 | 0.22 to 0.28 | 0.37 to 0.41 |
| `ingest`, 60,000 rows | None | 0.23 to 0.43 | 0.22 to 0.27 |
| `ingest`, 60,000 rows | S3 | 0.78 to 0.85 | 0.88 to 1.01 |
| `ingest`, 600,000 rows | None | 1.22 to 1.87 | 1.34 to 1.58 |
| `ingest`, 600,000 rows | S3 | 4.23 to 4.53 | 4.39 to 4.61 |
| `ingest`, 60,000 rows, parts of 256 KiB, `--concurrency 16` | None | 0.26 to 0.38 | 0.21 to 0.28 |
| `ingest`, 60,000 rows, parts of 256 KiB, `--concurrency 16` | S3 | 1.75 to 1.96 | 2.13 to 2.43 |
| Python `append` with `defer`, 600,000 rows | None | 2.45 to 2.66 | 3.02 to 3.07 |
| Python `append` with `defer`, 600,000 rows | S3 | 11.15 to 12.11 | 12.02 to 12.58 |
| `ingest`, 600,000 rows, with the index build | None | 4.24 to 5.87 | 3.80 to 4.75 |

The commits that begin and finish a load add about 0.15 s on S3. Python also encodes and hashes its input once more, and still sends its parts one at a time.
Parts that a load balancer spreads over several nodes were not measured: each waits until its node's head has the predecessor, so they share no entry.

## What an independent tester (a model) found

| Find | Wrong guess | Fix |
| --- | --- | --- |
| A rerun of a load that c75ed3f had left gave 6,052 rows for 5,000 | An upgrade step is enough | `ingest` reads the old record, and the node refuses its key |
| A command that was killed during `finish` repeated all rows in its rerun | The log can replace all local state. But no commit is atomic with the exit of a process. | A local record during that call |
| `--abort-load` of an unrelated upsert made the aborted job's rerun repeat its rows | Whoever aborts a load also owns it | The aborted load stays, like an expired one, until a finished load includes its input |
| A key whose first batch had failed refused a smaller `--batch-size` | The first commit may bind the input, although it has no rows | `Restart` replaces the input of a load without rows |
| Four of five parallel upserts of disjoint files failed | A refusal is rare | The clients wait while the blocking loads make progress |

## Stopped loads of c75ed3f

`ingest` used to continue such a load. It asked for each batch's key with an empty Parquet file, told a revoked key by an empty delete, repeated the first batch with the header `Vlake-Load-Hash`,
and committed the rest as a new load. That was the protocol that loads replaced, kept for the 24 hours after one upgrade. It is deleted with the header, about 170 lines.

No stored data needs it: the committed rows stay, the node refuses the old key, and `--upsert` completes the load. The cost is an upgrade step, and `--upsert` keeps one row for an id
that the input has twice. Two tests of the continuation now require the refusal, unchanged rows, and all rows once after `--upsert`.

## What stays

- A second run without a key, on another machine, [is refused for 24 hours](bugs/loads/ingest-killed-in-finish-repeats-rows.md).
- Parallel commands with one input and no key add its rows once, where c75ed3f added them for each command.
- Python refuses the key of a write in parts of c75ed3f. That key was bound to the first part only, so the input cannot be verified.
- The request of an earlier client is a plain append, which may commit after its client's timeout.
- A single write that timed out may also commit later. Python raises `NoResponseError` for that case, and `UnavailableError` after a node's 503.
- Python commits an input as one request if the node takes it. A smaller node then refuses the repeat of its key, and commits nothing.
- The parts of an upsert are sent one at a time, because a pending upsert takes effect when it becomes visible.
- The simulator has no loads. The catalog's model test and `vlake-node`'s tests run competing clients under store faults, with and without a key.

## When an unfinished load is forgotten

- An expired load is forgotten when a new load needs its capacity, unless it is an append with rows and fingerprints.
- An aborted append that has rows and fingerprints is kept like an expired load, so that `match_input` refuses its rerun. Either is forgotten when a load with
  its digest, or with all values of one of its fingerprint lists, finishes. A second `DELETE` forgets it too.

## The record of a finished load

A record of `finished` has the hash of the load's digest, the fingerprints of its files' first rows, its `client_id` and its snapshot. It expires below `oldest_key_snapshot`.
