# Filters and lookups

These measurements are of commit `081f52b` or an earlier one, unless a section names its commit. The search and the build have changed since.
[Performance](../../docs/performance.md) has the current figures.

All figures are from idle virtual machines with 8 AMD EPYC cores and 32 GiB, with a directory store. Each command ran once.

## Filtered search

The table gets a 1,000-row append and a 10-row delete every second, and its index is maintained. Three closed-loop Python clients search over HTTP.
A *random* filter is a range of a uniform integer. A *tenant* is one of 5,000 strings, whose sizes and requests follow Zipf's law. A *topic* is one of 100 regions
of the vector space, so the query's nearest topic is correlated with it, and the farthest anti-correlated.

```sh
vlake-bench generate --rows 10200000 --dimension 64 --seed 2001 --output-directory data/synth64
benchmarks/filtered_search.py data/synth64 vlake lance --rows 10000000 --clients 3 --seconds 2 --recall-queries 50
benchmarks/filtered_search.py data/text384 vlake lance --rows 250000 --clients 3 --seconds 1.5
```

The CPU time is for one search. vlake's is that of its serving process, with HTTP and the commits, and is the median of three rounds, which
differ by up to a factor of two. Lance 15, the engine of LanceDB, runs in the clients' processes. It has IVF_SQ and a scalar index on each attribute, and for each filter the fastest setting that
reached a recall of 0.95 on other queries. Its indexes are optimized every 10 s and its files are not compacted, so it slows down during a run. The tables have its best round.

### 250,000 real texts x 384

The vectors are MiniLM embeddings that were rounded to float16.

| Filter | Recall@10 | CPU µs | Over no filter | p99 ms | Lance's recall | Lance's CPU µs | Lance over vlake |
| --- | --- | --- | --- | --- | --- | --- | --- |
| None | 0.989 | 458 | 1.0 | 1.9 | 0.940 | 14,776 | 32 |
| Random 100% | 0.989 | 718 | 1.6 | 2.3 | 0.940 | 33,492 | 47 |
| Random 10% | 0.987 | 931 | 2.0 | 3.3 | 0.969 | 27,889 | 30 |
| Random 1% | 0.994 | 893 | 1.9 | 2.8 | 0.942 | 28,799 | 32 |
| Random 0.1% | 0.990 | 438 | 1.0 | 1.6 | 0.954 | 37,429 | 85 |
| Random 0.01% | 0.996 | 296 | 0.6 | 1.4 | 1.000 | 11,769 | 40 |
| Tenant | 0.998 | 609 | 1.3 | 2.5 | 0.996 | 33,989 | 56 |
| Nearest topic | 0.995 | 590 | 1.3 | 1.9 | 0.952 | 22,903 | 39 |
| Farthest topic | 0.982 | 627 | 1.4 | 2.0 | 0.976 | 39,833 | 64 |
| None, with titles | 0.989 | 519 | 1.1 | 2.3 | 0.940 | 24,021 | 46 |

### 10M x 64

| Filter | Recall@10 | CPU µs | Over no filter | p99 ms | Lance's recall | Lance's CPU µs | Lance over vlake |
| --- | --- | --- | --- | --- | --- | --- | --- |
| None | 0.988 | 340 | 1.0 | 1.5 | 0.954 | 14,884 | 44 |
| Random 100% | 0.988 | 628 | 1.8 | 2.8 | 0.954 | 594,211 | 946 |
| Random 10% | 0.994 | 1,235 | 3.6 | 5.0 | 0.952 | 69,420 | 56 |
| Random 1% | 0.988 | 1,637 | 4.8 | 5.3 | 0.956 | 50,709 | 31 |
| Random 0.1% | 0.998 | 2,482 | 7.3 | 10.5 | 0.948 | 71,169 | 29 |
| Random 0.01% | 0.998 | 1,714 | 5.0 | 5.3 | 0.936 | 84,646 | 49 |
| Random 0.001% | 0.996 | 691 | 2.0 | 2.4 | 1.000 | 28,106 | 41 |
| Tenant | 0.984 | 2,241 | 6.6 | 8.9 | 0.954 | 150,609 | 67 |
| Nearest topic | 0.990 | 936 | 2.8 | 4.6 | 0.956 | 45,361 | 48 |
| Farthest topic | 1.000 | 7,660 | 22.5 | 22.2 | 0.968 | 657,250 | 86 |
| None, with titles | 0.988 | 373 | 1.1 | 1.6 | 0.954 | 29,760 | 80 |

The recall and the lead over Lance meet their targets, of 0.95 and 10 times, with every filter. The target of at most 3 times the CPU time of an unfiltered search is
met on the texts. At 10M rows it is **missed** for the random filters from 10% to 0.01%, the tenants and the farthest topic.
The [journal](../filtered-search.md) explains the cost.

## Attributes in the results

These runs add `--s3-latency --cases 'no filter' titles`, with 3 s a round. The clients mostly wait for the store's confirmation that the snapshot is the newest. The rates are medians of three rounds.

| Searches a second | Ids alone | With a title each |
| --- | --- | --- |
| 250,000 x 384 | 178 | 184 |
| 10M x 64 | 183 | 181 |

## Lookups

The ids are scattered over all 64-bit integers, so a lookup can skip no run of the [id index](../id-index.md). A node that has just started
serves one Python client. The first table's vector index is left out, because it did not fit the disk, so the search by id is measured on the second.
The id index of the 100M rows was built in 14 s.

```sh
vlake-bench generate --rows 2000000 --dimension 16 --seed 2002 --output-directory data/synth16
benchmarks/id_lookups.py data/synth16 --rows 100000000 --memory-limit 8GiB --source-directory /dev/shm --without-vector-index
benchmarks/id_lookups.py data/synth64 --rows 20000000 --memory-limit 8GiB --source-directory /dev/shm
```

| Table | Call | p50 ms | p99 ms | p50 ms, S3 latency | p99 ms, S3 latency |
| --- | --- | --- | --- | --- | --- |
| 100M x 16 | `get` of an absent id | 1.0 | 3.2 | 63 | 162 |
| | `get` without the vector | 1.2 | 3.3 | 62 | 162 |
| | `get` | 2.4 | 11 | 109 | 198 |
| | `get` with a column | 2.6 | 11 | 120 | 232 |
| | `get` of 100 ids | 21 | 62 | 327 | 420 |
| 20M x 64 | `get` | 1.8 | 4.1 | 96 | 162 |
| | Search by id | 2.0 | 3.6 | 78 | 163 |

The runs with S3 latency make at most 100 calls of each kind, so the node's cache stays mostly cold.

## Interfaces

```sh
benchmarks/compare_interfaces.py data/text384 --rows 250000 --seconds 0.5
```

| Median ms | HTTP | Python | Command line |
| --- | --- | --- | --- |
| Search | 0.57 | 0.79 | 14 |
| Search with a filter of 1%, and titles | 0.55 | 0.89 | 14 |
| Search by id | 0.95 | 1.2 | 15 |
| `get` of one row with its vector and title | 1.2 | 1.5 | 15 |
| `get` of 100 such rows | 8.1 | 15 | 20 |

The command line spends most of its time on starting a process. Python's time for 100 rows goes into the 38,400 numbers of their vectors, which
`include_vectors=False` leaves out.
