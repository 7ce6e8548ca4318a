# A small chunked append reserved the largest body size

**Found by** an independent tester of limits and guards (a model).

**Symptom.** A chunked append of 186 kB waited 27 s beside one slow upload, and got 429.

**Cause.** A chunked body above 128 KiB reserved 256 MiB, and its timeout followed from that size.

**Fix.** Its reservation grows by an eighth at a time. A growth that would deadlock with the other bodies that wait to grow is refused at once, so
that those complete.

**Cost.** Chunked uploads that together exceed the budget no longer run one after another: some get 429. A chunked body above 4 MiB has its first 4
MiB copied once.

**Tests.** `chunked_append_passes_a_slow_upload_which_then_completes` in `crates/vlake/tests/end_to_end/memory.rs`, and
`growth_that_would_deadlock_is_refused` in `body_budget.rs`.
