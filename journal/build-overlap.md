# A rebuild that waits for its uploads

**Problem.** With S3 latency, a rebuild kept 1 to 2 of its 6 cores busy. The pacer was the suspect.

**Cause.** A node ran `2 + threads / 4` tasks. Each has one upload, which carries 80 MB/s, and waits for its claim, its first
reads, its put and its marker in sequence. Three quarters of the memory beyond 512 MiB were set aside for spills in memory, and stood
idle in every build that spills to the store.

## Options

| Option | Verdict |
| --- | --- |
| A larger or faster pacer window | Not the cause: without latency, a build with the pacer took 11.1 to 12.9 s, and one from before it 11.6 s twice. Its later slow start changed the sampling step from 3.9 to 3.7 s |
| Concurrent parts in one upload | Not built. It would also help a node with little memory, but changes the `Upload` contract of three stores and the latency model |
| Two tasks for each thread, in the memory that no spills take | Chosen |
| Two more than that | A fault test showed the cost: a killed node of one thread lost 3 tasks instead of 2 |

More tasks would let the first nodes claim a whole step, so a node runs at most its share of the unfinished ones.

## Results

6 cores and 6 GiB, on a busy machine.

| Seconds; busy cores | 3 tasks | 12 tasks |
| --- | --- | --- |
| 20M x 64, S3 latency | 80; 1.0 | 27.8 and 26.4; 2.6 |
| 2M x 768, S3 latency | 71; 0.6 | 22.8; 1.8 |
| 20M x 64, no latency | 11.1 and 12.9; 5.4 | 8.5 and 11.3; 5.8 |

Peak RSS doubles or triples, and stays within the limit. The build was not yet bound by the CPU at these sizes.

## Overlapping the rest of a task

A task still waited in turn for its step's first listing, its claim, its reads, each part of its upload and its marker.

| Change | Saves |
| --- | --- |
| An upload keeps an eighth of the task's memory in flight, as concurrent parts | All but the last part's latency, and the limit of 80 MB/s |
| The task starts while its claim is being put, and is cancelled if that is rejected | One put for each task |
| The step's listing runs beside the tasks. Before, no task started or was collected during one | One listing at the start of each step, and one a second |
| 128 jobs or reads in flight in place of 32 | Rounds of reads when a merge opens its spills |

Claiming the next task in advance was not built: a killed node would lose more tasks than it runs. The gains were not measured one by one,
because the machine was saturated by other work, which a build on idle cores yields to.

**A wrong measurement.** The first run showed no waiting at all, because `vlake-bench build` accepted `--s3-latency` and ignored it.
