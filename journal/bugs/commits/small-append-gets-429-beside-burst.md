# A small append got 429 beside a burst

**Found by** an independent tester of the known limits (a model).

**Symptom.** Beside 256 appends of 4.3 MB, about one in 100 appends of 108 kB got 429.

**Cause.** A body of up to half the share for small requests counted as small, so two bodies of the burst filled the share, and the rest queued before
the small append.

**Fix.** A body must leave twice its size free, up to the share. So a burst of any one size leaves room for smaller bodies. Freed memory goes to the
smallest waiter first.

**Cost.** A body that needs nearly the whole budget can be passed by smaller ones until its timeout, and then gets 429.

**Tests.** `small_append_succeeds_beside_a_burst` in `crates/vlake/tests/end_to_end/memory.rs`, and
`burst_of_any_size_leaves_memory_for_a_smaller_request` in `body_budget.rs`.
