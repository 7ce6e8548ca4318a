# Comparing with other indexes

A comparison is only worth something if the peer is tuned. `benchmarks/compare_static.py` finds each
peer's smallest effort for a target recall by bisection on the very queries that are then timed,
tries several refine factors, and gives the peer its queries in one batch when it uses all cores.
vlake gets none of this: default settings, one query a call.

Recall is computed from the result ids by one Python function, for vlake too. Timing alternates
between the indexes, because this machine's speed changes from minute to minute.

## The settings that were tried

Queries a second at recall 0.95: one core with one query a call / 8 cores with a batch. Each is one
1 s sample on a machine whose other cores were compiling, so differences under 30% mean nothing. PQ is
4-bit FastScan with float16 refinement.

| Data | Index | Setting | Queries/s | Build s |
| --- | --- | --- | --- | --- |
| text768 | faiss | 2,048 lists, PQ192, inner product | 1,635 / 33,758 | 10 |
| | faiss | 4,096 lists behind HNSW, PQ192 | 1,179 / 9,053 | 39 |
| | ScaNN | 2,048 leaves, SOAR, bfloat16 | 2,482 / 18,222 | 50 |
| | ScaNN | 1,024 leaves, SOAR | 2,691 / 20,933 | 29 |
| | RaBitQ library | 2,048 lists, 7 bits | 1,956 / 14,278 | 7 |
| | RaBitQ library | 6,144 lists, 8 bits | 1,565 / 15,282 | 16 |
| synth768 | faiss | 8,192 lists behind HNSW, PQ192 | 944 / 6,486 | |
| | ScaNN | 2,048 leaves, SOAR, bfloat16 | 1,072 / 9,980 | 83 |
| | RaBitQ library | 4,096 lists, 8 bits | 904 / 7,513 | 20 |
| | RaBitQ library | 8,192 lists, 8 bits | 991 / 9,551 | 38 |
| synth64 | faiss | 16,384 lists behind HNSW, PQ32 | 3,402 / 36,595 | 99 |
| | faiss | the same with PQ64 | 6,098 / 57,365 | 84 |
| | ScaNN | 4,096 leaves, SOAR | 4,793 / 39,235 | 51 |
| | ScaNN | 8,192 leaves, SOAR | 7,440 / 38,529 | 70 |
| | ScaNN | 8,192 leaves | 5,120 / 34,439 | 48 |
| | RaBitQ library | 16,384 lists, 8 bits | 2,021 / 15,501 | 146 |

The guess that many small lists behind a graph would help faiss at 768 dimensions was wrong: in a
batch, flat routing is one matrix product. Where the table does not decide, `peers.toml` takes the
setting of an earlier study. Its Lance and graph settings were not tuned here.
