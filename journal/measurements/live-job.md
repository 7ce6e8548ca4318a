# The live job on one node, beside the baseline

Unless a section says otherwise, the command is that of [the docs](../../docs/search-paths.md#measured-speed): 30M x 64, and one query node of 8 cores. The machine had 32 AMD EPYC (Zen 3) virtual cores and ran nothing else, and the commits alternated.
The peak is the highest rate with a p99 under 100 ms and no refusal in a trial of 3 s. The later columns are from 30 s at that rate. *Answered* and *calibrated* are shares of the offered searches. No answer was wrong, and no search failed in those 30 s.

## The baseline and 037abcbd

Seed 71511. [The baseline](../baseline.md) has no warm-up and no calibrated path.

| Commit | First minute: unanswered, %; last refusal, s | Peak, searches/s | Answered a second | Answered, % | Calibrated, % | p99, ms | CPU ms a search | Scanned rows | Recall@10: stored-like; cross-modal | Rebuilds published |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| b1fd8f3 | | 4,750 | 4,709 | 99.2 | | 65 | 1.30 | 93,000 | 0.970; 0.957 | 2 |
| | | 5,750 | 5,584 | 97.1 | | 354 | 1.32 | 103,000 | 0.961; 0.958 | 2 |
| | | 4,500 | 4,491 | 99.9 | | 51 | 1.38 | 93,000 | 0.960; 0.950 | 2 |
| 037abcbd | 3.7; 14 | 8,500 | 7,813 | 91.7 | 91.6 | 97 | 1.02 | 89,000 | 0.985; 0.982 | 0 |
| | 3.1; 12 | 12,000 | 11,670 | 97.1 | 97.1 | 109 | 0.67 | 42,000 | 0.963; 0.973 | 1 |
| | 2.8; 11 | 9,000 | 8,574 | 95.0 | 94.7 | 97 | 0.93 | 72,000 | 0.971; 0.983 | 0 |

By the medians, 037abcbd has 1.9 times the baseline's peak and 1.8 times its answered rate. Its runs differ by the rows that a search scans, which vary by a factor of two on the same data. No peak of either commit held for 30 s without refusals.

## 6ef9239c and 4a95eb4a

Seed 71531, on another machine of the same kind. The baseline was not in these runs.

| Commit | First minute: unanswered, %; last refusal, s | Peak, searches/s | Answered a second | Answered, % | Calibrated, % | p99, ms | CPU ms a search | Scanned rows | Recall@10: stored-like; cross-modal | Rebuilds published |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 6ef9239c | 2.8; 12 | 12,000 | 11,870 | 98.9 | 98.9 | 117 | 0.65 | 39,000 | 0.979; 0.967 | 1 |
| | 3.1; 11 | 5,750 | 5,767 | 100 | 99.98 | 7 | 0.94 | 44,000 | 0.973; 0.970 | 1 |
| | 2.6; 10 | 7,750 | 7,758 | 100 | 99.8 | 14 | 0.92 | 42,000 | 0.973; 0.963 | 1 |
| 4a95eb4a | 0.38; 11 | 11,500 | 8,219 | 71.4 | 71.4 | 122 | 0.98 | 61,000 | 0.980; 0.976 | 1 |
| | 0.25; 11 | 12,000 | 8,779 | 73.1 | 73.1 | 43 | 0.92 | 71,000 | 0.971; 0.970 | 0 |
| | 0.25; 10 | 12,000 | 8,364 | 69.7 | 69.5 | 44 | 0.96 | 58,000 | 0.979; 0.982 | 0 |

The first minute leaves a tenth as many searches unanswered. **The peaks show no gain, and the saturated rate may be a loss.** The two low peaks of 6ef9239c come from trials of 3 s that failed at 8,000 a second, and it was far from saturated at them.
When saturated, it answered 11,870 a second in its one such run, and 4a95eb4a 8,200 to 8,800, with 1.5 times the scanned rows. [037abcbd](#the-baseline-and-037abcbd) scanned 42,000 to 89,000 rows with another seed, so the rise may be older than the last changes. Its cause was not examined.

## 776d6dab and 081f52b

Seed 9173, with `--seconds 60`.
This is one query node of 8 AMD EPYC (Zen 5) cores, with writes and rebuilds, and a fifth of the searches cross-modal. Each commit had three alternating runs on an otherwise idle machine.
081f52b lacks the conservative checks. The peak is the highest rate with a p99 under 100 ms and no refusal in a trial of 3 s. The other columns are from 60 s at that rate.

| Table | Commit | Peak, searches/s | Answered a second | Refused, % | p99, ms | CPU time a search, ms | Stored-like recall@10 | Cross-modal recall@10 | Rebuilds published |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 30M x 64 | 776d6dab | 12,000 | 9,920 | 17 | 148 | 0.80 | 0.971 | 0.973 | 1 |
| | | 13,500 | 9,830 | 27 | 112 | 0.81 | 0.970 | 0.977 | 1 |
| | | 11,500 | 10,180 | 12 | 118 | 0.77 | 0.974 | 0.965 | 1 |
| | 081f52b | 7,750 | 7,760 | 0 | 35 | 0.90 | 0.982 | 0.977 | 3 |
| | | 9,000 | 8,830 | 1.9 | 87 | 0.89 | 0.973 | 0.974 | 2 |
| | | 9,000 | 8,620 | 4.3 | 93 | 0.91 | 0.979 | 0.981 | 1 |
| 3M x 768 | 776d6dab | 5,500 | 4,930 | 10 | 104 | 1.60 | 0.976 | 0.974 | 1 |
| | | 5,000 | 4,670 | 6.4 | 93 | 1.69 | 0.968 | 0.977 | 1 |
| | | 4,750 | 4,690 | 1.2 | 89 | 1.59 | 0.975 | 0.970 | 1 |
| | 081f52b | 4,250 | 4,230 | 0.2 | 65 | 1.75 | 0.972 | 0.980 | 3 |
| | | 4,500 | 4,390 | 2.1 | 87 | 1.78 | 0.971 | 0.980 | 2 |
| | | 6,000 | 4,990 | 17 | 95 | 1.60 | 0.969 | 0.980 | 2 |

No answer was wrong. No peak of 776d6dab held for 60 s without refusals, so size a node below the answered rate, or find a rate that holds with `--hold-peak`. By the median answered rate, it has 1.15 times the speed of 081f52b
at 64 dimensions. At 768 it has 1.07 times, which is within the spread of the runs.
