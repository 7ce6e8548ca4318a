# One large `get` exceeded the memory limit

**Found by** an independent tester of limits and guards (a model).

**Symptom.** A `get` of 10,000 rows of 3,072 dimensions took a node of 512 MiB to 549 MiB.

**Cause.** Its reservation of 600 MiB was cut to the budget of 12 MiB, and ended before the response was encoded.

**Fix.** The response is encoded while it is sent, so a value takes 4 bytes and not 20. What exceeds the budget of results comes from three quarters
of the decoding budget, and a larger call gets 413. A refusal above the budget of results alone was rejected: 10,000 rows of 768 dimensions would have
needed a node of 6 GiB.

**Cost.** A node of 512 MiB refuses 10,000 rows of more than about 1,950 dimensions. A large response has no `Content-Length`, and a client that lags
30 s behind 1 MB a second is disconnected.

**Tests.** `get_above_the_memory_limit_is_refused_and_a_smaller_one_is_complete` in `crates/vlake/tests/end_to_end/memory.rs`.

**Limits.** The reservations for the results of a search and for the parsing of a body are worst-case estimates, and are still cut to their budgets.

**Open.** A small node refuses a `get` that is within the limit of 10,000 ids. `test_small_node_answers_a_get_of_10000_ids` in `python/tests/test_limits.py` is an expected failure.
