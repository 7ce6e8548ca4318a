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

## The first comparison

Commit `b6164c3` without LTO, on an idle machine of 8 cores, with stored-like queries only. Searches a second at a recall of 0.95:

| Index | 1M x 768, 1 core | 1M x 768, 8 cores | 5M x 64, 1 core | 5M x 64, 8 cores |
| --- | --- | --- | --- | --- |
| **vlake**, at a recall of 0.969 and 0.988 | **3,315** | **21,856** | **5,608** | **36,017** |
| vlake's slowest round | 2,220 | 18,741 | 5,197 | 34,986 |
| faiss IVF-PQ FastScan | 1,180 | 18,736 | 4,245 | 39,613 |
| ScaNN with SOAR | 1,625 | 8,529 | 5,531 | 31,413 |
| RaBitQ library IVF | 1,118 | 9,794 | 1,846 | 13,740 |
| Lance | 149 | 1,446 | 146 | 1,216 |
| A graph: SymphonyQG, or faiss HNSW at 64-d | 17,978 | 133,326 | 6,584 | 44,911 |
| vlake over the best clustered index | 2.0 | 1.2 | 1.0 | 0.9 |
| The same, with the peers at vlake's recall | 2.6 | 1.4 | 1.6 | 1.8 |

At 768 dimensions and equal recall, the graph index is 4.2 to 4.9 times as fast as vlake, and keeps about 4 KB a row in RAM. vlake kept its whole index in
RAM here, 844 bytes a row, of which 49 must be there. It built the two indexes from Parquet files in 7.6 and 4.7 s, and the fastest peers took 32 and 17 s.

## Cross-modal queries and real embeddings

The generated sets became smaller, so that a comparison fits two cores. The peers' settings come from a study at these sizes, which had tried refine factors from 4 to 128 and ScaNN with 2 and 4 dimensions a block. Cross-modal queries need
2 to 16 times the refine factor. vlake is rebuilt under searches before it is calibrated, because its first generation has no [query axes](query-axes.md).

**Wrong guess:** that the gains [inside the index](search-instructions.md) would show through a node. On real text, the index alone took 160 to 220 µs, and a search through the node 620. Three causes are known, and their shares were not measured:
the machine was slower in that hour, 2% of the searches were conservative, and the build had no LTO. Without LTO, `array::from_fn` and `array::map` are not inlined into the kernels. Their closures were about a tenth of a profile, and a later commit replaced
them there. On the images, 4,500 calibration queries admitted only 91% of the stored-like ones. One run of `081f52b` on the text gave 2,530 searches a second, and the compared build 1,550 just after it.

## After the flat scans

The generated sets were measured again on a busy Zen 3 machine, with new seeds. The earlier ratios to the best peer were 1.1 / 1.9 at 768 dimensions and 0.5 / 0.6 at 64, on Zen 5, so the difference is not that of the
[changes](flat-scan.md) alone. At 64 dimensions the load changed during the first run, which gave 0.6 / 0.5. A second run gave 0.9 / 0.8, and the documentation has the medians of both. The calibration aims at 0.965, but the recalls of
those two builds were 0.970 to 0.977. A cross-modal search scanned 45,000 to 56,000 rows, where the index alone had reached 0.965 with 28,000 on another seed.

## On AVX-512

The next comparison ran on Zen 5, [after small changes](search-on-avx512.md), twice on each set. It replaced these ratios to the best peer: 1.1 / 2.3 at 768 dimensions and 0.8 / 0.6 at 64, both on Zen 3, and 0.5 on text.
Its two runs gave 2.0 / 3.0 and 2.1 / 4.7 at 768 dimensions, 0.8 / 1.0 and 1.0 / 1.2 at 64, and 1.2 and 1.4 on text. In the slower run on text, 2% of the searches were conservative, and in the other none.
The real images were not embedded again.
