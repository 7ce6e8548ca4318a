# A posted write overtook the release of an abandoned one (fixed)

**Found by** an independent tester (a model), by reading and then with a test.

**Cause.** The collector of [posts](../../commit-helping.md) relied on their writer's check for abandoned writes. But that check also passes if an earlier command of the same batch
releases them, and a collector can skip that command: it cannot read its side object, or the command is stale or conflicts. An upsert that had got 503 then took effect after a later delete.

**Fix.** A post names the abandoned writes, and the collector repeats the check on its own planned state.

**Rejected.** A collector could stop at the first command of a post that it skips. But cut-off writers often release the same write, and each duplicate would delay the rest of its post by a round.

**Test.** `posted_delete_does_not_overtake_the_posted_release_of_an_abandoned_upsert`.
