# After an upgrade during a rebuild, no rebuild could run

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** The index node of 0.1.0 was stopped while a build was registered. The new one retried that build for an hour, and every filter answered 503 meanwhile.

**Cause.** The build's parameters have format version 1. That gave an internal error, and only damage abandons a build.

**Fix.** Parameters of an earlier version count as damage, so the build is abandoned and a new one begins. Those of a later version still do not.

**Cost.** The work of the interrupted build is lost, and the status shows its abandonment as a failure until the next generation.

**Tests.** `build_of_an_earlier_release_is_replaced` in `vlake-node`.
