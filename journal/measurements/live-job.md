# The live job on one node, beside the baseline

The command is that of [the docs](../../docs/search-paths.md#measured-speed), with `--seconds 30`: 30M x 64, and one query node of 8 cores. The machine had 32 AMD EPYC (Zen 3) virtual cores and ran nothing else, and the commits alternated.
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
