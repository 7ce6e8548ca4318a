# A build read a task's routes with one request

**Found by** a developer (a model), by reading, after the same cause had delayed the load of a cell map.

**Symptom.** None was measured. At 4 billion rows a task of `assign` reads 340 MB of routes, at the rate of one connection, and each hedge or retry transfers all of it again.

**Cause.** The marker of the earlier task has the object's path, but not its size, which reads of ranges need.

**Fix.** If the task's rows allow over 4 MiB of routes, it asks the store for the size, and reads 16 ranges at once. A size in the marker would have changed the format.

**Cost.** One more request for such a task, and up to 64 MiB of ranges in flight, while the task's buffer for entries is still empty.

**Test.** `large_object_is_read_faster_than_one_connection_allows` in `vlake-indexer` covers the read. No test builds a table with routes of that size.
