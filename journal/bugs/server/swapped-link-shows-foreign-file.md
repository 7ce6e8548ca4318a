# A link that appeared after the check showed a foreign file

**Found by** a developer (a model), as a limit of [path scopes](../../path-scopes.md).

**Symptom.** A team swapped one of its files for a link at the right moment. A lookup or a listing then returned the size of the target, and a backup read the target as one of its objects.

**Cause.** Those accesses tested the path, and then used it by name. Only a registration's reads and a backup's writes opened it without following links.

**Fix.** A backup's reads and all sizes go through the same pinned directory. A listing still walks by name, and each listed file is then described again that way: one that has vanished is dropped, and one that is outside has no size.
The cursor of a listing, which is a name, is taken from the files that remain.

**Rejected.** Failing a listing at each outside entry would refuse a dataset because of an unrelated link in its directory.

**Cost.** A few system calls for each segment of each listed or read file, only for a limited token on a file system. Not measured.

**Tests.** `link_that_appears_after_the_check_shows_no_size`, `size_from_a_listing_through_a_link_that_is_gone_is_replaced` and `scoped_destination_reads_nothing_behind_a_link_that_is_swapped`. The cursor has no test.
