# A restarted index node abandons an old build

**Found by** the history check on a congested Ceph, where a flush had no answer after 60 s.

**Symptom.** A build had run for 29 s, three times its limit for restarts, when a node started and abandoned it as outgrown. With a start every ten minutes during a long load, no generation would be published.

**Cause.** Each node counted that limit from the time at which it had first seen a build of the generation.

**Fix.** A node that finds a build running at its start never restarts that generation's builds. No clock tells their age. The cost is one further rebuild if the table does outgrow the build.

**Test.** `node_that_starts_during_a_build_does_not_restart_it`.
