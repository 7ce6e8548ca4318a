# Long runs of the simulator and the history check before release 0.3

These runs are too long for CI. Each ran once, on an idle machine of 8 AMD EPYC cores with the store in tmpfs. None gave a wrong answer or lost
an acknowledged row. The [soak](measurements/soak.md) has its own page.

| Simulator | Commit | Checked searches | Failed seeds |
| --- | --- | --- | --- |
| `--seed 80000000 --count 2500` | `bcb65bf` | 145,979 | None |
| `--seed 81000000 --count 1000 --small-scan-budget` | `bcb65bf` | 61,739 | None |
| `--seed 82000000 --count 500 --charge-costs` | `bcb65bf` | 29,926 | None |
| `--seed 83000000 --count 2000` | `973cf5d` | 118,363 | One, in which the two rebuilds before the end of a purge took over 120 s on S3 latency |
| `--seed 84000000 --count 2000` | `c1a3be5` | 119,495 | None |
| `--seed 85000000 --count 2000` | `03305b8` | 119,582 | None |

At `97a11bf`, a write [missed its deadline](bugs/commits/writes-miss-deadline-on-lossy-network.md) in 1 of 2,000 plain seeds, and in 8 of 1,000 with `--small-scan-budget`.

The history runs had `--latency-limit-seconds 3`, and `--small-thresholds` unless they say otherwise. MinIO had two drives.

| Store | Seed | Setup | Slowest call, s | Violations |
| --- | --- | --- | --- | --- |
| Directory | 3003 | 500,000 x 64, production thresholds, 16 load clients, `--index-node-count 0 --memory-limit-mib 8192` | 2.0 | None |
| Directory | 7201 | Fan-out in two zones of two nodes, 4 load clients | 2.0 | None |
| Directory | 7203 | S3 latency, `--burst-append-count 256` | 2.4 | One ordinary write got 429 while a burst held the memory for bodies |
| Directory | 7301 | Fan-out, on commit `03305b8` | 1.4 | None |
| MinIO | 7302 | `--store-proxy`, on commit `03305b8`, at the same time as 7301 | 2.9 | None |
| MinIO | 7101 | `--store-proxy --store-megabits-per-second 200` | 2.3 | None |
| MinIO | 7202 | The same | 2.9 | None |

The checks on separate machines, with real power losses, last ran for release 0.1.0.
