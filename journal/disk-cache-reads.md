# Searching from the disk cache

## Problem

With a fifth of the index in memory, a node should keep half of its rate. It kept 36% at 768 dimensions and 5% at 64.
At 768 the scan sections fit, and each search opened the file of every section that it refined. At 64 they are
themselves a fifth of the index: a search read about 44 KB for each cluster of a shard that was not resident, to scan a
few cells of 640 bytes, and evicted as much from the section cache.

Figures are searches a second from `vlake-bench memory-limit --threads 2` on two cores of a busy Zen 5 machine, built
without LTO, with the cache on ext4. They are single runs unless several are given, and the rate with the whole index in
memory varied by a quarter between runs. Recall was the same at every limit: 0.977 at 5M x 64 and 0.962 at 1M x 768
(0.980 and 0.969 in the last row, on rebuilt tables). [Current figures](measurements/queries.md) are in the docs.

## Steps

The page cache held the files. *Engine* is the query engine's share of the index size, and *process* that of `--memory-limit`.

| | 64-d: whole | engine 1/3 | engine 1/5 | process 1/5 | 768-d: whole | engine 1/5 | process 1/5 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 9,548 | 3,163 | 1,021 | 266 | 5,726 | 2,462 | 901 |
| Files stay open | 8,956 | 3,182; 4,765 | 1,668 | 301 | 7,695 | 3,462 | |
| And heads, with reads of single cells | The same | The same | 2,656 | 1,763 | The same | The same | 2,714 |
| And on the I/O thread | 9,710 | 6,846 | 4,129 | 2,210 | 6,155 | 2,958 | 1,909 |

- **Open files.** The cache keeps up to half of the descriptor limit open, in a concurrent map. A lookup no longer takes the
  lock of the LRU list: it sets a flag, which gives the value a second chance at eviction.
- **Heads.** The codes of a segment's cells are 4% of its scan section. With those resident, opening a cluster reads nothing,
  and a scan reads only its cells. No stored format changed, because the cache has its own checksum for each 512 bytes.
  All owned shards get their heads before any gets its cells, so the rate falls gradually with the memory.
- **The I/O thread.** The wrong guess was that system calls were all of the cost. In a profile at 64-d they were about a quarter, and the
  handoff to the compute pool, with a second preparation of the query, nearly a fifth. A read with `RWF_NOWAIT` cannot
  wait for the disk, so the scan first runs where it is. After a miss it is repeated on the pool. At 768-d the gain is within the noise.

With LTO, on 4 cores of an idle machine, in three alternating runs, the share of the unlimited rate went as follows. The two
commits also differ in the stop rule (recall 0.970 and 0.982 before, 0.978 and 0.985 after).

| | 768-d: engine 1/5 | process 1/5 | 64-d: engine 1/5 | process 1/5 |
| --- | --- | --- | --- | --- |
| Before | 42%; 47%; 35% | 11%; 12%; 7% | 11%; 10%; 8% | 3%; 3%; 2% |
| After | 61%; 55%; 63% | 50%; 38%; 43% | 38%; 47%; 43% | 23%; 30%; 28% |

## Merging reads

Cells of one segment are read with one call if their gap is small. Only the blocks that hold a cell are verified.
5M x 64, engine 1/20, three alternating runs:

| Largest gap | 0 | 4 KiB | 16 KiB | 64 KiB |
| --- | --- | --- | --- | --- |
| Searches/s | 1,405; 1,633; 1,310 | 2,151; 2,037; 1,894 | 2,029; 1,651; 2,055 | 1,365; 1,360; 1,863 |

4 KiB stays. Refined rows are not merged: they are read best bound first, and each one may raise the threshold that spares the next.

## When the page cache does not hold the files

That is the case for which a disk cache exists, and reads were serial. Now a miss starts its disk read with
`POSIX_FADV_WILLNEED` and is deferred to the end of its batch, and readahead is off. 400,000 x 768, engine 1/5, while another
process dropped the files' pages in a loop: 145; 147; 150 before, and 534; 510; 535 after (recall 0.969 and 0.982, on two builds of the
table). The two changes were not measured apart. io_uring would need unsafe code, and container runtimes often refuse it; it was not tried.

A scan that misses on the I/O thread is repeated, so a node with many misses [starts on the pool](sharded-live.md#the-profile).

## A memory map

A C program read five random rows of 1,536 bytes from each randomly chosen cache file, of 759 MiB in all. CPU time, three runs:

| Access | µs a row | Resident set |
| --- | --- | --- |
| Open, then `pread` | 2.2 to 3.1 | 1 MiB |
| `pread` on an open file | 1.3 to 1.9 | 1 MiB |
| A map | 0.7 to 1.0 | 759 MiB |
| A map whose pages are released after the five rows | 6.2 to 7.5 | 1 MiB |

A map halves the cost only by putting the whole cache into the resident set, which `--memory-limit` bounds. Within the
bound it is five times slower. A truncated file or a disk error would also be a SIGBUS and not a miss, and a page fault
blocks its thread. It was not built into vlake.

## Not built

- **A cache of hot rows or cells.** The page cache is one already, at 4 KiB. A second one would save the system call, and take
  its memory from resident scan sections. It might pay under strongly skewed traffic; the benchmark's is uniform.
- **Single rows from the store.** Without a disk cache, a refined row still costs its section, which has one checksum. A node
  could compute checksums of pages when it loads a shard, but a probed cluster would then take more than one read to refine.

## Cached sections

A search on a replaced generation finds its sections in the section cache, and still went to the compute pool for each
round. Running those rounds on the I/O thread took 300,000 x 64 from 3,902; 4,689; 4,218 to 10,095; 9,496; 9,359 searches a
second, and `k` = 1,000 from 788; 701; 684 to 1,087; 701; 994 (`vlake-bench paths --threads 2`).
