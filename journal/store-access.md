# Store access and the disk cache

Figures: `cargo run --release -p vlake-storage --example local_costs DIRECTORY`, on ext4 with a warm page cache, two
cores of a busy Zen 5 virtual machine, three alternating runs (range shown).

## A directory store without `object_store`

The plan was `object_store` for both backends. S3 uses it. For the directory, reading its source and its documented
behaviour left four things that would need `std::fs` beside it anyway:

- Syncing an object that another process wrote. A committer can die between the link and the directory sync, and the
  node that reads that entry must make it durable before it answers from it. The library has no such call.
- Staging files of crashed writers, which it leaves next to their targets and will neither list nor delete. One
  `_staging` directory makes the cleanup a single `readdir`, which the store does by itself.
- Empty directories. Each rebuild has its own, so they must go, and a put must then survive the removal of its directory.
- The freshness probe, below.

What remained for the library was a temporary file and a rename, which `tempfile` does.

| Call | Time |
| --- | --- |
| 1 KiB put-if-absent (two syncs) | 1.1 to 1.8 ms |
| Sync of another writer's object | 0.31 to 0.49 ms |
| 4 KiB range read, on the blocking pool | 75 to 128 µs |

A put syncs all ancestors of a directory the first time that the process writes to it. Remembering that by name would be
wrong once a directory can be removed and recreated, so the cache keeps the directory open and checks its link count.

## The probe

Every query waits for "log entry N+1 is absent". I expected the system call to be the cost. It was the two thread
wake-ups of `spawn_blocking`.

| Probe of an absent name | Time |
| --- | --- |
| `open` on the blocking pool | 77 to 126 µs |
| `openat2` with `RESOLVE_CACHED` in the calling task, and the pool only if the kernel cannot tell | 2.3 to 2.4 µs |

A plain `open` in the calling task would be as fast, but it blocks an I/O thread whenever the name is not cached or the
file system is remote. `RESOLVE_CACHED` fails instead of blocking.

## Disk cache

A query refines 25 to 300 rows of a few hundred bytes each, inside sections of megabytes. A checksum for each value, as
in `foyer`, would read the whole section to verify one row. So the cache checksums 512-byte blocks (0.8% of space), inline,
and one `pread` returns data and checksums together.

| Call | Time |
| --- | --- |
| Open a value | 2.8 to 3.8 µs |
| Verified read of 700 bytes | 0.85 to 1.4 µs |
| Put 4 MiB | 2.7 to 3.0 ms |

One file for each value leaves allocation and recovery to the file system. Opening one costs as much as three reads, so
[recently read files stay open](disk-cache-reads.md). One large file with its own allocator would need no descriptors; it was not built.
