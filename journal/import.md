# Importing millions of files

**Problem.** `add-files` registered 62 files a second, so 4 million files of 1,000 x 768 would take 18 hours. It shared the batch size of `ingest`, 8 MiB, which is five
such files, and each commit waits for about ten store requests in sequence. A prototype's run with `--batch-size 64MiB --concurrency 64` reached about 1,000 files a second, but one
node then reads all 12 TB. A run that was resumed first waited for the build of the rows that the interrupted one had saved.

## Batches

| Option | Verdict |
| --- | --- |
| 1,000 files, whatever their size | A batch of 1 GB files outlasts the client's timeout, whose repeat starts the validation again |
| A size that adapts to the measured duration | Not built. It fits any store, but the commits of a load would depend on timing |
| 1,000 files, and 256 MiB for each ingest node | Chosen. A batch takes the same time on any number of nodes |

## Who validates

| Option | Verdict |
| --- | --- |
| The command sends its batches to each node's advertised address | Not built. It fails behind a load balancer or with a certificate for another name, sends the token to addresses that the user has not named, and does nothing for Python and HTTP |
| The registering node sends single files to the other ingest nodes | Chosen. A call costs about 0.15 ms, and a file of 1.5 MB takes 2.5 ms |

Each node has 32 slots in a registration, and a file takes the next free one, so a slow node gets fewer. A peer only saves time. After an error, or after 1 s and twice the
longest validation so far, the registering node validates the file too, and that slot is not used again. So no error message depends on a peer, and a paused one costs a second.
A fixed delay would repeat every large file locally, which on two nodes cancels the gain.

Registrations of up to three files stay on their node, and so do those of a sync, whose files have rules of their own.

## Resuming

Pending files count as registered, and `apply` refuses a path that the table has. So the command now lists at once, adds the rest, and waits for the index at its end.

## Measurements

[The import benchmark](../docs/performance/scale.md#import) has the method. The nodes and the store shared 3 cores.

| Change | Files/s |
| --- | --- |
| `c75ed3f`, 4 nodes | 51, 50, 49 |
| Large batches alone: 1 node | 542 |
| With shared validation: 2 nodes | 802 |
| 4 nodes | 805, 873, 707 |
| 4 nodes; every 6 s the command and its node are killed | 450, with each of 12,000 files once |

From two nodes on, the cores are the limit, so this does not show that the rate grows further with the nodes. It shows that the work is divided: of four nodes, each peer
took 23.5 to 24% of the CPU time, and the registering node the rest.

The first batch of a deferred load begins a build, which the later ones abandon: five times in a rehearsal with 20 batches. Larger batches make that rarer, and it was left alone.

## On 3 and on 16 cores

With the nodes and the store on 3 cores of a busy machine, 4 nodes registered 707 to 873 files a second, and one node 542. `c75ed3f` had 49 to 51 in the runs between them, at 6.8 to 7.6 ms of CPU time a file against 2.2 to 2.7.
Those cores were the limit: [on 16](../docs/performance/scale.md#import), the same command exceeds the goal of 2,000.
