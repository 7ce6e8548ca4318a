# A table that was copied during a rebuild lost rows, and returned rows of its original

**Found by** an independent tester (a model).

**Symptom.** A tool copied `log`, the original took writes, and the tool then copied `objects`. `activate` and `verify` passed. Seconds later the copy had lost the 1,000 rows that the
original had upserted meanwhile. In another run, searches missed the copy's own appends and returned those of the original.

**Cause.** The copy had the markers of the build's tasks, which were computed from entries that its log lacks, and its nodes finished the build from them. A build's id is its entry's
number, so a build that the copy began later could also get the markers of a later build of the original.

| Option | Result |
| --- | --- |
| The activation abandons the registered build | It misses the later build with the same id. A crash between the record and that commit leaves the bug. Not built |
| The activation deletes `scratch/` | If two nodes activate at once, the slower one deletes markers of a build that the faster one has resumed. A task would run again with another output, on which later steps already depend. Not built |
| **The paths of claims and markers have the hash of the write token** | No commit and no deletion. Every other object of a build has a random name, and is found only through a marker |

**Fix.** The last option. A build that the copy's log has registered starts from its first task. That also holds after the upgrade of a copy that 6ef9239c has activated.

The same mistake had two more forms. A post of the original for the entry after the copy's head would have been committed, although the copy may lack its files, and its leases
would have held back GC. An activation now deletes both before it writes its record.

**Cost.** One read for each node and attempt of a build. An activation takes two more listings. A rebuild that is running at the upgrade to version 5 starts again.

**Tests.** `activated_copy_has_the_rows_of_its_own_log` copies a table at random moments and in random order, beside writes, rebuilds, purges and GC, with 24 seeds.
`activation_deletes_the_posts_and_leases_of_the_original`.
