# CI in concurrent jobs

**Problem.** `.ci/run` took 33 minutes on 32 cores. It processed the dependencies three times, built the workspace again for the wheel, and ran
50 test executables one after another, so each one's slowest test left the other cores idle.

| Option | Verdict |
| --- | --- |
| nextest with test groups | Used only to time the tests. It bypasses the two process-local limits on concurrency, gives no test its own cores, and is not the README's command |
| Fixed groups on fixed cores, as a review proposed | Not built: the shares would need tuning for each core count |
| `cargo test --workspace` with one target selector for each job, from a queue, on equal shares of the cores | Chosen. The targets come from `cargo metadata`, so a new one cannot be missed |

| Change | Gain by itself |
| --- | --- |
| The wheel's build has the tests' features, and is not stripped | 6 s in place of a second build of the workspace, which took 4 minutes on a busy machine. Two features differed |
| Lints and installations overlap the build | They take 287 and 115 s, and add 26 s to a build of 255 s |
| Own types in place of the `iceberg` crate | 390 crates in place of 468. The time was not measured by itself |
| Concurrent jobs | About 410 s for jobs whose times add up to about 1,900 s |

A fresh clone then took 698 s on 32 cores, with the tests on Ceph that are new.

**What failed.** The first version gave every job four cores, and ran all in one queue. It ran once, on a machine whose disk and other cores were busy with compilers.

- The history check on MinIO had four writes with 503. Each met a stall of MinIO of 0.9 to 1.6 s, of which the run had 169.
- The one on Ceph had three searches with 503, and a median call of 100 ms: four nodes, Ceph and the checker shared four cores.

Before, those checks had had the whole machine. Putting MinIO's drives in memory would have removed its stalls, but changes the test. So the history checks now
run first, on eight cores each, beside tests that use no disk. Their seeds, workloads and limits are unchanged.

**Not shown.** `.ci/run` has not run on two cores. It then runs its jobs one after another, but the checks on MinIO and Ceph will probably be short of CPU.
The [check on a directory](starved-nodes.md) passes there.

**Later.** MinIO by itself used all eight cores of its history check. The checks on MinIO and Ceph now run first with 16 cores each, and the one on a directory follows with eight.

## MinIO's data directory

The history check leaves 320,000 files and directories. On ext4 with `discard`, `rm -rf` took about 100 s of a run of 630 s, while all other jobs waited for the phase to end.

| Option | Result |
| --- | --- |
| Drives in memory | Rejected above: it changes the test. |
| 32 concurrent `rm` processes, one pass of `find` for each depth | 2.1 s in place of 10.9 s on 8,000 synthetic entries. But the real directory took 145 s on a machine with a load average of 100. Committed, and removed by the next change. |
| One `rm -rf` in the background of the last phase | Chosen. It must not start earlier, because the history check on a directory needs the disk. |

## More work beside the check on a directory

That check takes 150 to 200 s on any number of cores. On two cores, the four jobs beside it took about 495 s (recall, which runs twice), 267 s (simulation) and 60 s (catalog), so on three slots of eight cores they should end well before it.
The tests of the index and the indexer (201 and 149 s) use no disk, and now run in that phase too. The gain is an estimate of 15 s, and was not measured by itself.

The whole of `cargo test --workspace` took 39 minutes on two cores that compilers shared. 1,419 tests passed, and [the check on a directory failed](starved-nodes.md#two-cores-beside-compilers).

## The whole run

With only the dependencies built, `.ci/run` took 788 s on 32 AMD Zen 5 cores, against a goal of 720 s. The build of the workspace and the wheel took 233 s. The longest jobs of the three phases were the history check on Ceph (171 s),
the recall tests after learning (183 s), and a share of the Python tests (171 s). Each phase takes as long as that one job, so the next gain needs those jobs split, or phases that overlap.
