# The cost of recall

These measurements were not repeated after the search changed to two paths and rows were assigned to their nearest cells. They are from the manual of commit `8f8c78c4`.

## Queries of another modality

Text queries on images share an offset that the rows lack, and it makes their searches several times as costly. A rebuild
learns that offset from the searches that the monitor has sampled, and makes the scan codes more precise along it. This needs no
setting. It applies to tables of more than 256 dimensions whose variance is concentrated in at most two thirds of them, from the first
rebuild after about 32 distinct searches. Until then, such a search of 500,000 x 768 refines 42,000 rows instead of 1,600.
Run `vlake rebuild` if such traffic begins on a table that no longer grows.

These searches scan most of the index, so give the query nodes enough memory or disk cache for all of it. On a node of 512 MiB without a disk cache, with
`--store-latency s3`, such a search of 200,000 x 768 waits for about 20 store reads. At 500,000 x 768 it takes 1.4 to 1.6 s, and with four clients about three
quarters of the searches miss their deadline and get 429.

## Tables that refine from the disk

A search scans short codes in RAM, and then *refines* the best rows with their 8-bit codes. If those do not fit in RAM, each refined
row is a read of the disk cache. With `--two-scan-bits` on the index nodes, the next rebuild gives the scan codes two bits a dimension.
Tables below 192 dimensions always have two.

| 500,000 x 768, generated, with a learned offset | One bit | Two bits |
| --- | --- | --- |
| Rows refined by a search like the stored rows | 239 | 80 |
| Rows refined by a cross-modal search | 1,552 | 408 |
| Bytes of a row's scan code, resident and stored | 52 | 100 |

The counts are from `cargo run --release -p vlake-index --example fit_stop_rule -- --check 500000x768:1801 --queries 300 --live-queries 400`,
without and with `--two-scan-bits`. Leave the flag off if the whole index fits in RAM, where it gains nothing.

## Ground truth

The scan takes about 0.6 µs a row at 64 dimensions and 5 µs at 768, for 1,024 queries on a shared AMD Zen 5 core
(`cargo run --release -p vlake-table --example measure_neighbor_scan`). That is a tenth to a sixth of a rebuild's CPU time, and half
of that for a table without searches.
