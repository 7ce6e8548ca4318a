# A grouped answer depended on the node's free memory

**Found by** an independent tester (a model).

**Symptom.** On a table with a text attribute of 4 KB, 14 to 20 of 2,000 grouped searches on one snapshot had other rows on a small node, or beside concurrent searches.

**Cause.** A pass asked for fewer rows if the attributes of 1,000 rows could not be reserved at that moment. An index search with another `k` scans other cells.

**Fix.** A pass of an index search asks for at most the rows whose attributes fit the 512 KiB that need no reservation, by the snapshot's estimate, or else for `k` times `group_size`. An exact pass still uses the free memory, because its results do not depend on its size.

**Cost.** With long attributes, a search for large groups can need more passes on a node that has memory to spare.

**Test.** `groups_do_not_depend_on_the_memory_for_long_attributes`.
