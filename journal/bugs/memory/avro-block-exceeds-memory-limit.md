# A small Avro file exceeded the memory limit

**Found by** an independent tester (a model).

**Symptom.** A manifest list of 20 KB with an array of 20 million integers took 1,176 MiB under a limit of 512 MiB.

**Cause.** The sync reserved the stored size, or an estimate from counts that the source states. The library then inflated whole blocks and built a value for each item.

**Fix.** A block is reserved while it is inflated, and arrays and maps are skipped. See [the decision](../../bounded-decoders.md).

**Cost.** A Zstandard block reserves twice its size, for the window.

**Tests.** `block_above_the_memory_budget_is_refused` in `vlake-sync`.
