# What the fixes of recall and of the write path cost the main job

The median peak of the live load on 30M x 64 fell from 14,000 to 13,500 searches/s, and **one of three runs of the new
commit peaked at 7,500**. The median search took 14% more CPU and scanned 19% more rows. A new table left 54% more
searches unanswered in its first minute. Recall was at least 0.966 in every run, and no run had a violation or a failed
search in its final 30 s.

## Method

Old is the release 6ef9239c. New is 840a3bae, 49 commits later, so the figures are the cost of all those commits
together, not of any one fix. `vlake-bench` and `vlake-workload` have the same source in both.

The machine was an otherwise idle virtual machine on a shared host: 32 cores of an AMD EPYC (CPU family 25, not Zen 5)
and 128 GiB. The commits ran alternately, old first, three times each with the same seed. No run was discarded.

```sh
cargo build --release --locked -p vlake -p vlake-bench
store=$(mktemp -d -p /dev/shm)
VLAKE_MEMORY_LIMIT=24GiB target/release/vlake-bench live --store "$store" --rows 30000000 --file-rows 100000 \
  --adopt float16 --seed 7301 --query-node 0-7 --index-node 8-23 --client-threads 4 --rate 1000 --warmup-seconds 60 \
  --find-peak 100 --trial-seconds 3 --seconds 30 --recall-samples 300 --no-final-checks
rm -rf "$store"
```

The peak is the highest rate whose trial of 3 s had no refusal, no failure and a p99 under 100 ms. The command then
offers that rate for 30 s.

## Results

| | Old 1 | Old 2 | Old 3 | New 1 | New 2 | New 3 |
| --- | --- | --- | --- | --- | --- | --- |
| Load until indexed, s | 26.1 | 22.0 | 23.5 | 23.5 | 23.1 | 24.3 |
| First 60 s at 1,000/s: unanswered | 958 | 703 | 820 | 1,370 | 1,157 | 1,263 |
| First 60 s: p99, ms | 594 | 440 | 582 | 639 | 496 | 444 |
| First 60 s: calibrated answers, % | 91.37 | 91.37 | 92.88 | 91.09 | 91.40 | 91.27 |
| First trial after that: calibrated answers, % | 99.93 | 99.77 | 99.87 | 98.95 | 99.64 | 99.67 |
| **Peak, searches/s** | 14,000 | 14,000 | 16,000 | **7,500** | 15,500 | 13,500 |
| *The 30 s at the peak rate* | | | | | | |
| Answered searches/s | 13,241 | 14,033 | 15,268 | 7,503 | 14,890 | 12,912 |
| Refused | 23,760 (5.6%) | 0 | 23,420 (4.9%) | 282 (0.1%) | 19,713 (4.2%) | 18,478 (4.6%) |
| Failed | 0 | 0 | 0 | 0 | 0 | 0 |
| p50, ms | 27.9 | 2.2 | 29.6 | 1.7 | 18.4 | 18.4 |
| p99, ms | 109.6 | 36.6 | 85.5 | 11.0 | 59.9 | 149.5 |
| Maximum, ms | 281 | 297 | 289 | 1,573 | 295 | 381 |
| Recall@10, in-distribution | 0.9809 | 0.9784 | 0.9868 | 0.9775 | 0.9701 | 0.9762 |
| Recall@10, cross-modal | 0.9758 | 0.9683 | 0.9716 | 0.9666 | 0.9763 | 0.9709 |
| Mean scanned rows | 27,055 | 25,068 | 31,510 | 51,155 | 29,576 | 32,067 |
| Calibrated answers, % | 99.99 | 99.99 | 99.99 | 99.24 | 99.99 | 99.99 |
| Query node's CPU per answered search, ms | 0.59 | 0.54 | 0.52 | 0.99 | 0.54 | 0.62 |
| Query node's peak RSS since its start, MiB | 8,531 | 8,469 | 8,501 | 8,458 | 8,465 | 8,587 |
| Index node's CPU, s | 316 | 168 | 64 | 239 | 67 | 246 |
| Append p50 / p99, ms | 24.1 / 36.1 | 14.1 / 31.5 | 22.5 / 34.3 | 10.9 / 21.5 | 24.7 / 38.4 | 25.2 / 39.4 |
| Delete p50 / p99, ms | 2.7 / 9.7 | 2.0 / 11.4 | 2.7 / 10.1 | 3.2 / 11.1 | 2.8 / 14.0 | 4.6 / 12.1 |
| Index lag p50 / p99, ms | 71 / 133 | 78 / 133 | 79 / 119 | 74 / 301 | 70 / 174 | 82 / 174 |
| New generation published at, s | none | 29.8 | none | 28.6 | 25.5 | none |
| Violations | 0 | 0 | 0 | 0 | 0 | 0 |

| Median | Old | New | New / old | Do the ranges overlap? |
| --- | --- | --- | --- | --- |
| Peak, searches/s | 14,000 | 13,500 | 0.96 | yes |
| Answered searches/s at the peak rate | 14,033 | 12,912 | 0.92 | yes |
| CPU per answered search, ms | 0.54 | 0.62 | 1.14 | yes |
| Mean scanned rows | 27,055 | 32,067 | 1.19 | yes |
| Unanswered in the first 60 s | 820 | 1,263 | 1.54 | no |
| Append p99, ms | 34.3 | 38.4 | 1.12 | yes |
| Index lag p99, ms | 133 | 174 | 1.31 | no |

## The run that peaked at 7,500

About 1% of its answers were not calibrated in the trials (0.46% in the last one), and 0.76% in the final 30 s. Every
other run had 0.01% in its final 30 s. It scanned 1.9 times the rows of the old median, with 1.8 times the CPU per search.
Its trials failed on few unanswered searches: 15 at 8,000/s with a p99 of 60 ms, and 77 at 7,750/s with a p99 of 9 ms. No
rate above 8,000/s was tried, but at 7,500/s the query node already used 7.4 of its 8 cores. [A later study](class-margin.md#causes) has the likely cause.

The other two new runs also had fewer calibrated answers right after the first minute than any old run, and reached
99.99% during their trials.

## Limits of this measurement

- Three runs cannot show how often the slow case occurs, or that the old commit never has it.
- The search for the peak stops at a precision of 6%, which is more than the difference between the medians.
- Only old run 2 held its peak for 30 s with nothing refused. `--hold-peak` was not used, and no peak was tested for 60 s.
- Each run has about 30 appends and 30 deletes in its final 30 s, so the p99 of writes and of the index lag is their
  maximum. One writer at one append a second says nothing about bursts.
- The final 30 s cover different phases of a rebuild in each run, as the index node's CPU shows.
- One seed, one table size, generated data, no filters and a store in memory. Recall is from 300 samples of each class.
