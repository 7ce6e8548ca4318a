# One large `get` exceeded the memory limit

**Found by** an independent tester of limits and guards (a model).

**Symptom.** A `get` of 10,000 rows of 3,072 dimensions took a node of 512 MiB to 549 MiB.

**Cause.** Its reservation of 600 MiB was cut to the budget of 12 MiB, and ended before the response was encoded.

**Fix.** The response is encoded while it is sent, so a value takes 4 bytes and not 20. What exceeds the budget of results comes from three quarters
of the decoding budget. A larger call got 413 at first, which 081f52b had answered. It now reads its rows without the vectors, which gives their positions and
the types of the columns, and then reads them again in pages of half the budget of results while it sends them.

**Cost.** On a node of 512 MiB, 10,000 rows of more than about 1,950 dimensions are read in pages, and their columns twice. A failure after the first page, such as the
expiry of the snapshot, closes the connection. A large response has no `Content-Length`, and a client that lags
30 s behind 1 MB a second is disconnected.

**Tests.** `get_above_the_memory_limit_is_complete_and_stays_within_the_limit` in `crates/vlake/tests/end_to_end/memory.rs`, and `python/tests/test_limits.py`.

**Limits.** The reservations for the results of a search and for the parsing of a body are worst-case estimates, and are still cut to their budgets.
The further rows of an id that has several are not read in pages, so they can still give 413.
