# A slow body held the memory of its declared size

**Found by** an independent tester of the known limits (a model).

**Symptom.** Four connections with a read-only token that sent one byte every 20 s made all writes of a node get 429.

**Cause.** The declared size was reserved before any byte arrived, and each byte restarted the timeout.

**Fix.** Nothing is reserved before 4 KiB have arrived. A body keeps the memory of its missing bytes only while they would arrive within 10 s,
measured every 250 ms; after that it reserves as it arrives. A body with a reservation may lag at most 30 s behind 4 KiB a second. The budget is no
longer a semaphore, whose first waiter takes every freed permit. Reserving only received bytes for all bodies was rejected on paper: a burst would
fill the budget with partial bodies.

**Cost.** Slow uploads that together exceed the budget get 429 halfway, where they used to wait before their first byte. A client that sends `Expect:
100-continue` now learns of a 429 after it has begun to send.

**Tests.** `slow_bodies_hold_only_the_memory_of_their_received_bytes` in `crates/vlake/tests/end_to_end/memory.rs`, and the unit tests of
`body_budget.rs`.
