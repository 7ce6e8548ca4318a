# The repeat of a committed write got 429

**Found by** an independent tester of the known limits (a model).

**Symptom.** Beside a burst, the repeat of a keyed append got 429 in place of its receipt.

**Cause.** The body was refused before the key was looked up.

**Fix.** Before a node refuses a keyed body for lack of memory, it looks the key up. If the table has it, the body waits up to 60 s more, ahead of the
other waiters, and then takes the usual path, which compares its content.

**Cost.** A refused keyed write costs one read of the log, and its 429 comes up to 1.5 s later.

**Tests.** `repeat_of_a_committed_write_waits_for_memory_while_a_new_write_is_refused` in `crates/vlake/tests/end_to_end/memory.rs`.

**Limits.** The repeat still gets 429 if the store does not answer the lookup in 1.5 s, or if the memory does not become free in those 60 s.
