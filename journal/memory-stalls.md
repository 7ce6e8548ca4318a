# Memory stalls in a search

**Problem.** After the new executor and the recall fixes, one node was up to a fifth slower than release 0.1.0. In a profile of the
live job, the scan kernel was 19% of a query node. Choosing the cells and describing them to the kernel took nearly as much.

**Method.** A throwaway program linked two versions of the index crate, gave each its own copy of an index, and ran them in alternating
blocks of 125 searches, a fifth of them cross-modal. It compared the CPU time and the results. The tables were 10M x 64 and 1.5M x 768
at effort 0.6, with 0.25% of the rows in overlays. The Zen 5 machine was shared, and the same search took 105 to 290 µs from minute to
minute. Two copies of one version differed by up to 4%, so smaller gains are from profiles. It has no hardware counters.

## Roofline

Small C programs measured one core of that machine:

| Access | Cost |
| --- | --- |
| A dependent load from 256 MiB; from 1 GiB | 220 ns; 310 ns |
| Reading scattered cells of 10 cache lines, with prefetching | 4.5 to 6.5 ns a line; up to 11 on a busy host |
| Scanning such cells in the L1 cache | 1.0 to 1.9 ns a line |
| Prefetching a cell between two steps of other work, beyond that work | 90 to 140 ns |
| The same, if the first lines of 16 cells were prefetched together before | 25 to 40 ns |

The last two rows were the surprise. A prefetch that misses the TLB stalls the core for its page walk, which is long in a virtual machine
even with huge pages. Walks overlap only if they are a few instructions apart.

At 10M x 64, a stored-like search reads about 8,000 lines and a cross-modal one 57,000, so the mix needs about 100 µs at 6 ns a line. The
round after the seed runs at 7 to 8 ns a line, four fifths of that bound. Only fewer lines make it much faster, and those are set by the recall.

## Each change by itself

| Change | 64-d | 768-d |
| --- | --- | --- |
| Read a segment's head once, and apply the shard's limit before cells are listed | 1.07x | 1.02x |
| Look up the pages of 16 heads, 16 cells or 32 records in one burst | 1.01x | 1.03x |
| A flat list of a batch's blocks, which removes a mispredicted branch for each cell | 1.06x | 1.01x |
| The margins of all cells in one vectorized pass, and each hit located once | 1.03x | 1.03x |
| A cache of each thread's last freed blocks before mimalloc | 1.03x | 1.03x |

In the saturated live job, that cache took allocation and copies from 8.8% to 5.2% of the node. mimalloc hands out every block of a page
before it reuses one, so each of a search's 140 allocations was a cache miss.
That cache was removed again: it added 30 MiB to the peak of a node with 256 MiB, which then [exceeded its limit](memory-limit.md#two-loads-that-exceeded-a-limit-of-256-mib). Larger nodes [have it again](search-on-avx512.md#each-change).

**Wrong guess:** that the work between two cells was worth a third of a search. The first three rewrites each removed most of the
instructions that they aimed at, and gained 7% together. The memory system had been catching up during those instructions.

## What gained nothing

| Option | Result |
| --- | --- |
| Non-temporal prefetches, to keep the routing data in the L2 cache | 1.00x; 0.99x |
| Prefetches into the L2 cache only; distances from 40 to 320 lines | Within 10% in the C program, and none better than 80 to 160 lines into the L1 cache |
| Interleaving: 4, 16 or 64 searches that pass through each stage together | 243, 252 and 245 µs, against 240 for one at a time |
| One call of the kernel for each cell, with the margins computed between the calls | No gain: each cell ended in a mispredicted branch, which exposed the latency of a square root |
| Margins vectorized for each cluster | 0.93x. A cluster has 6 selected cells, and the latency of the division was exposed for each cluster |
| The cells' moments vectorized | The compiler did not vectorize it, and it is 1% of a search |

## Not built

- **An integer refine kernel.** The float kernel is 7% of a search at 768-d, and waits for the record's 13 lines for about half of that.
  Expanding the squared distance into integer products also cancels digits for near-duplicates, which the recall depends on.
- **Scanning half of each code first.** For a true neighbor of a cross-modal query to survive, the bound from the sign bits must pass about
  6% of the rows, and so 60% of the blocks, by a normal model. The second read would cost more than that saves.
- **Cells for overlays.** With 8% of the rows in deltas, an overlay has 160 rows, and is scanned whole. Attaching each row to its nearest cell
  leaves 2.6 rows a cell, so a block would span 6 cells, and a search that selects an eighth of the cells would still read 55% of the blocks.
  That saves an estimated 7% of the CPU time just before a fold, and an overlay could no longer grow by appending.

## Later changes

| Change | Gain |
| --- | --- |
| Sorts of packed integer keys in the planner, and one lookup of each seed cluster's shard | 1.03x at 64-d |
| A round carries the projected query | Not timed. The projection was most of a kernel that took 4.8% of a sharded search at 768-d |
| The shards and overlays of a round are looked up in a loop without dependent branches | Not timed. That loop was 2.9% of the live job |
| Fat LTO with one codegen unit | 1.01x. Not kept |

## What is left

The gains of the changes multiply to 1.25x at 64-d and 1.11x at 768-d, in the index search alone. Against release 0.1.0 the live job gains only 1.05x, because a search now scans a sixth more
rows. In a saturated query node, the kernel is 18% and the server about 12%, and neither has a part above 4%.

| Lever | Evidence |
| --- | --- |
| An effort of its own for cross-modal queries | At 10M x 64 they have a recall of 0.978 at any effort up to 1, and are 55% of the cost. At 0.965, an estimated 1.2x |
| The same at 10M x 768 | There they raised the effort to 2.45, and stored-like queries had 0.989. The search scanned 1.9 times the release's rows |
| Choosing cells exactly on a node that holds all shards | A stored-like search at 1M x 768 scans 30,000 rows, against 21,000 in the release. Its answers would then depend on the placement |

In a sharded search, refining takes about 20% of the time and scanning 13%. Each owner refines against the seed's threshold and its own rows alone.
Sending the bounds first would cost a round, and was not built.
