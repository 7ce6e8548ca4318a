# The scan

These measurements are of commit `081f52b` or an earlier one, unless a section names its commit. The search and the build have changed since.
[Performance](../../docs/performance.md) has the current figures.

## Against the read bandwidth

Cells of 32 rows at random positions in 2 GiB are scanned, and plainly read with the best of three prefetch distances.
Each column is the median of three runs of commit `bcb65bf` on an idle AMD EPYC virtual machine of 8 cores.

```sh
cargo run --release -p vlake-vector --example scan_bandwidth -- THREAD_COUNT
```

| Instructions | Threads | Code | Read, GB/s | Scan, GB/s | Ratio, % | Lowest ratio, % |
| --- | --- | --- | --- | --- | --- | --- |
| AVX-512 | 1 | 64 x 2 bits | 7.6 | 6.1 | 83 | 56 |
| | | 384 x 1 bit | 11.8 | 9.5 | 79 | 74 |
| | | 768 x 1 bit | 10.6 | 12.0 | 111 | 79 |
| AVX-512 | 8 | 64 x 2 bits | 41.1 | 35.3 | 86 | 74 |
| | | 384 x 1 bit | 51.4 | 44.7 | 83 | 75 |
| | | 768 x 1 bit | 61.1 | 41.5 | 68 | 65 |
| AVX2 | 1 | 64 x 2 bits | 6.6 | 3.9 | 70 | 30 |
| | | 384 x 1 bit | 10.0 | 7.7 | 77 | 71 |
| | | 768 x 1 bit | 10.4 | 6.7 | 63 | 53 |

The target of 70% is met at the median for the codes that tables of 64 and 768 dimensions usually get, which are the first two. The host's bandwidth varies by
a factor of two between runs, which also explains the ratio above 100%.

## Instruction sets

`VLAKE_INSTRUCTION_SET=avx2` or `portable` selects a lower instruction set. All three returned the same ids. Searches a second of
`vlake-bench static` of release 0.1.0 on one core of a busy machine: the median and range of three runs.

| | 5M x 64, recall 0.983 | 1M x 768, recall 0.972 |
| --- | --- | --- |
| AVX-512 | 5,467 (3,761 to 5,524) | 3,117 (3,022 to 3,281) |
| AVX2 | 4,309 (3,418 to 4,899) | 2,777 (2,205 to 2,827) |
| Portable | 1,442 (1,389 to 1,611) | 592 (513 to 650) |

The workspace builds for aarch64, and the NEON kernels pass their tests under emulation. Their speed is not measured, and CI
does not run them. With the target's standard library, and Debian's `gcc-aarch64-linux-gnu`, `libc6-dev-arm64-cross` and `qemu-user`:

```sh
export CARGO_TARGET_AARCH64_UNKNOWN_LINUX_GNU_LINKER=aarch64-linux-gnu-gcc
export CARGO_TARGET_AARCH64_UNKNOWN_LINUX_GNU_RUNNER='qemu-aarch64 -L /usr/aarch64-linux-gnu'
cargo build --target aarch64-unknown-linux-gnu --workspace
cargo test --target aarch64-unknown-linux-gnu -p vlake-vector
```

That check used Rust 1.94, with the features that 1.95 stabilized enabled. It has not been repeated since the scan kernels took their present form.
