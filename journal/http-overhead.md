# The cost around a search

**Problem.** On 2 million rows of 64 dimensions, a served search costs about 150 µs of CPU, so HTTP, JSON and system
calls decide a visible part of the queries a second per core.

**Method.** One node with `--threads 1` on ext4, and a table of 10 rows, so that the search itself is almost free. `wrk`
repeats one request with `k` = 10, over 64 connections for CPU times and over 16 under callgrind. "Numbers" are floats
as Python prints them, about 20 digits each. The Zen 5 machine was heavily loaded, so instruction counts (user space
only) are more reliable than times. Each change was switched on alone in one binary.

## Roofline

| Stage | Least work | Estimate |
| --- | --- | --- |
| System calls | `recvfrom`, the freshness probe's `openat2`, `writev`; `epoll_wait` is shared under load | 12 µs, the lowest measured system time. On loopback, `writev` also runs the client's receive path. |
| HTTP | Parse 130 bytes of headers, write 110 | Under 1 µs |
| Vector | 64 base64 values; 768 numbers in 17 KB | Under 0.1 µs; about 4 µs at 5 ns a number |
| Reply | 10 results in 1.2 KB | About 1 µs |

So the floor is about 14 µs for a base64 request. `strace` shows exactly those system calls, and no thread handoff.

## Options

Thousands of instructions a request, exact scan of the 10 rows included:

| Change | 64-d base64 | 768-d numbers | Kept |
| --- | --- | --- | --- |
| Start: axum's router, extractors and a metrics lookup | 78.1 | 506 | |
| Search bypasses the router, with a registered histogram | 64.2 | 465 | Yes |
| That, and sonic-rs parses the request | 63.3 | 451 | No |
| That, and sonic-rs writes the reply | 59.2 | 501 (noisy) | No: 5,000 instructions are not worth a second JSON library |
| That, and no timer for the headers | 63.3 | 457 | No: the timeout stays |
| That, and no timer for the body | 63.6 | 457 | No: the timeout stays |
| That, and one buffer in place of `writev` | 63.7 | 459 | No |

| Change | Before | After |
| --- | --- | --- |
| Router bypass: user time of a 64-d base64 request, three alternating runs | 20.0, 18.4, 14.9 µs | 13.0, 14.6, 11.0 µs |
| Own parser of the numbers, eight digits at a time: 768 numbers, best of 2,000 | 25 to 35 µs (serde_json) | 12.5 to 13.6 µs |
| Constant steps between its loads, so that they do not wait for the digit count | 12.5 to 13.6 µs | 9.7 to 12.1 µs |
| Base64 in place of numbers, before the own parser: instructions at 768-d | 465,000 | 105,000 |

The parser handles only the form `-0.123`, gives any other number to serde_json, and is tested to give the same bits.
A base64 request now takes about 26 µs, half of it in the kernel: about twice the floor.

## Wrong guesses

- A SIMD JSON library would fix the floats. sonic-rs saved 3%: its gain is in strings, not in long decimals.
- Two timers a request would show. Each is about 1% of the instructions.
- The first profile showed a futex wake-up for each request. The store was on tmpfs, which caches no absent names, so
  the freshness probe went to a blocking thread. The directory store now probes tmpfs inline.
- Huge pages would be a clear gain. With a 280 MB index on 4 cores, three alternating runs gave 25,300, 28,000 and
  24,900 queries/s without them, and 27,100, 26,600 and 26,400 with them, for 15% more resident memory. That is within
  the noise. They stay on from a limit of 2 GiB, for indexes far beyond the TLB's reach; that case is not measured.

## What is left

`perf` of that 4-core run, saturated, with numbers as input: index and kernels 51%, operating system 18%, allocator 7%,
query engine and catalog 4%, HTTP 3%, JSON 3%, tokio 2%, metrics 0.4%, and 12% other (mostly sorting and copying). The
next step at the edge is fewer system calls: one freshness probe for all requests of one `epoll_wait`, or io_uring.
`search-batch` already shares all three among its vectors.

## On a large live table

10M x 64 live on two saturated Zen 5 cores of a busy machine, built without LTO, at 0.83 ms of CPU a search. A search streams more than a core's L2 cache holds, so the code around it
starts cold each time, and takes several times the 26 µs above.

| Part | Share of `perf` samples, % | Floor |
| --- | --- | --- |
| Index and kernels, with their sorts and iterators | About 70 | |
| Linux: sockets, wake-ups, page faults | 9.5 | `recvfrom` and `writev`, 1.5% with warm caches |
| Allocator and copies, mostly for the planner's lists | 9 | None with buffers that are reused |
| Query engine, half of it the lookup of each cluster's sections | 3.7 | One cache miss a cluster |
| HTTP and JSON; tokio; catalog and tombstones | 2.8; 1.9; 0.7 | 0.3% together |

**Wrong guess:** that most of the difference between a served search and the index's own benchmark is overhead of the node. Without any, this node would serve about 1.4 times as many.
The rest is the index on cold caches, cross-modal queries and deleted neighbors.

| Change | Result | Kept |
| --- | --- | --- |
| A queued search uses the probe of another, if probes do not block | 200 concurrent searches read the log 55 times. Each probe of a directory is four system calls. Not timed by itself | Yes |
| A last-in-first-out cache of freed blocks on each I/O thread, in front of mimalloc | 2% less CPU time: the median of 40 alternations of 0.5 s in one process | No: it is an unsafe allocator of our own |
| Huge pages | 91% of the resident set had them already | |
