# Ingest, data file reads and the Python client

These measurements are of commit `081f52b` or an earlier one, unless a section names its commit. The search and the build have changed since.
[Performance](../../docs/performance.md) has the current figures.

## Decoding and the exact scan

```sh
cargo run --release -p vlake-table --example measure_reads
```

One core of an AMD EPYC (Zen 5) whose other cores were busy; one run. Decoding is in millions of rows
a second, for files of 1,000 rows in the CPU's cache. vlake's figures include its checksums.

| Vectors | 64-d | `parquet` crate | 768-d | `parquet` crate |
| --- | --- | --- | --- | --- |
| float32, as vlake writes it | 69 | 3.7 | 6.9 | 0.52 |
| float16, as vlake writes it | 49 | 5.0 | 3.9 | 0.52 |
| float32, dictionary and Snappy | 4.3 | 3.6 | 1.25 | 0.37 |
| float16, dictionary and Snappy | 8.3 | 2.5 | 0.67 | 0.20 |

| Millions of rows a second, one core, cosine, k = 10 | 64-d | 768-d |
| --- | --- | --- |
| One 1,000-row file in the CPU's cache, no row within the threshold | 338 | 100 |
| The same with no starting threshold, rescoring included | 133 | 51 |
| 200 files (13 MB and 154 MB of codes) | 205 | 24 |
| Loading a file: checksums, decoding and quantization | 4.8 | 1.6 |

## Appends and searches

```sh
pip install ./python
python benchmarks/ingest.py --binary target/release/vlake --threads 6 --directory /dev/shm append read
```

One node and the client on six cores of the same machine, with a tmpfs store and one request at a
time; one run. Times are in ms: the median that the Python client saw, and in parentheses the mean
inside the server, which a slow call can raise above that median.

| Append | 1,000 x 64 | 1,000 x 768 | 80,000 x 768 |
| --- | --- | --- | --- |
| Arrow, float32 | 3.1 (2.6) | 9.2 (7.8) | 492 (617) |
| Arrow, float16 | 2.9 (2.4) | 6.4 (5.6) | 542 (517) |
| Arrow, upsert of string ids | 3.9 (3.5) | 9.7 (8.4) | 478 (458) |
| Parquet | 3.3 (2.8) | 9.3 (8.6) | 376 (494) |
| JSON | 7.4 (6.7) | 52 (51) | |

| Search of 200,000 x 768, k = 10 | 200 appended files | One pyarrow file |
| --- | --- | --- |
| Default | 0.65 (0.30) | 0.64 (0.29) |
| A matrix of 1,000 | 70 (54) | 67 (49) |
| `rescore` | 1.2 (0.72) | 2.5 (1.7) |
| `columns` | 1.8 (1.1) | 4.0 (3.2) |
| `exact` | 66 (65) | 180 (177) |
| `exact`, a matrix of 100 | 282 (273) | 347 (349) |
