# A listing of files with large footers exceeded the memory limit

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** 300 registered files with footers of 4.6 MB had new timestamps. `add-files DIRECTORY` took up to 303 MiB on a node with 256 MiB.

**Cause.** The comparison of a footer took one of 64 permits, whatever its size.

**Fix.** It takes a permit for each MiB of the footer.

**Cost.** Fewer such footers are read at a time. The bound is for each listing: concurrent ones share no budget.

**Test.** `test_listing_of_large_footers_stays_within_the_memory_limit` in `python/tests/test_removal.py`.
