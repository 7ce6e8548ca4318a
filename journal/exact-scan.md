# The exact scan of uncovered files

## Problem

Every live query scans the files that the index does not cover yet, and the result must equal brute
force. In float32 a 1,000-row file of 768 dimensions is 3 MB, about twice what a whole index search
reads. Values may be anywhere from 1e-41 to 3e38, or sit on a large offset.

## Design

Rows are scanned as 8-bit codes against a 16-bit query. The norm of each row's quantization error is
measured when it is encoded, so Cauchy-Schwarz gives a lower and an upper bound that hold whatever
the quantizer did. The k-th smallest upper bound of the live rows is the threshold, and rows whose
lower bound is within it are rescored in float64 at the end.

| Choice | Alternative, and why not |
| --- | --- |
| Measured error norms | The worst case, `scale / 2 * sqrt(d)`, is 1.7 times as large. |
| A center and a unit for each block | Without the center, an offset of 1,000 under `l2` takes the codes' whole range and every row survives. Without the unit, squares of 1e30 overflow float32, and bounds in float64 halve the vector width. |
| Rescoring at the end | Rescoring each row as it passes costs about `k ln(n / k)` rows. The test with 3,000 rows and k = 10 leaves fewer than 30. |
| Tombstones checked only for rows within the threshold | A lookup for every row would cost more than its 64-byte code. A hidden row still never moves the threshold. |
| Codes computed again when the vectors are loaded | Reading the file index too is a second request, and encoding takes 0.6 ms for 1,000 rows of 768 dimensions. The file index serves the nodes that keep only codes. |
| `exact` computes plain distances below 32 queries | Encoding a row costs several float64 distances, so it pays only when many queries share it. The value 32 is an estimate from the rates below, not a tuned one. |

These alternatives were rejected by calculation; only the chosen design was built.

## Measurements

| Millions of rows a second, one core, cosine, k = 10 | 64-d | 768-d |
| --- | --- | --- |
| One 1,000-row file in the CPU's cache, no row within the threshold | 338 | 100 |
| The same with no starting threshold, rescoring included | 133 | 51 |
| 200 files (13 MB and 154 MB of codes) | 205 | 24 |
| Loading a file: checksums, decoding and quantization | 4.8 | 1.6 |

One run of the `measure_reads` example, on a busy machine. At 768-d that is 77 GB/s from the cache
and 18 GB/s from memory.

`exact` first ran at foreground priority and could fill the queue for read buffers. On a node with
two threads, default searches then waited 1.6 to 3.8 s. It now has background priority and half of
the buffers.

## Not done

Concurrent queries do not share a pass over the files that are in memory. With an indexer running, those are a few MB
and stay in the CPU's cache. Streamed files have [a shared pass](shared-scan.md) now, which also lowered the 32 queries above to 3.

## When a file index is written

An append or upsert writes a file index beside its data file, unless it would exceed 80 MiB or the
node lacks the memory to build it. It
lets a node scan an uncovered file from a fifth of the memory. If it is absent or damaged, the node
computes the same content from the data file. Garbage collection deletes it some time after the
index covers the file.
