# A search that groups by rare long keys gets 413 (open)

**Found by** an independent tester (a model).

**Symptom.** With a few keys of 30 to 60 KB, 18 of 928 calls got 413 from a node of 1 GiB.

**Cause, from reading.** A grouped search reserves its longest key for 1,000 candidates of each query, whatever `k` is.

No fix was tried, and it has no test.
