# Large searches and parsed bodies took more than they had reserved

**Found by** a reviewer (a model), by reading, and by the test that [counts each operation's allocations](../../request-memory.md).

**Symptom.** With the estimates of that test's first run, a registration of 100,000 paths allocated 42 MB beyond its reservations, a filter of 200,000 parentheses 15 MB, and a change of 150,000 attributes 7 MB.
By reading, a batch of 100,000 results reserved only the budget of results, which is 2 MiB on the smallest node, and released even that before its response was encoded.

**Cause.** A reservation above a budget's capacity was cut down to it. The estimates followed from sizes in bytes, and not from the number of values or tokens.

**Fix.** What a search needs beyond the budget of results comes from that of decoding, and above both it gets 413. Its reservations, and those of its long ids, last until the response has its own. A filter is estimated by its tokens too,
and a body by [its values](../../request-memory.md).

**Cost.** On a node of 128 MiB, a batch of over 62,000 results and a registration of over about 20,000 paths get 413, and a large batch makes large writes wait. Those thresholds are computed, not measured.

**Left.** `MemoryBudget::reserve` still waits for the whole budget if it is asked for more, because builds, purges and loads rely on that for a single oversized item.

**Test.** `each_operation_allocates_at_most_its_reservations_and_a_constant` in `vlake`.
