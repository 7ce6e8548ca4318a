# A follower exits while its source is being created again (open)

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** The directory of a Delta table is absent for 2 s before its new creation. `--follow` exits with 1, and searches answer from the last version.

**Cause.** A directory without a log gets 400, which ends a follower.

**Not fixed**, and no fix was tried. The failure is reported, and the supervisor that the manual asks for starts a follower that syncs the new table.

**Test.** `test_follower_waits_while_the_directory_of_its_source_is_absent` in `python/tests/test_follow.py` is an expected failure.
