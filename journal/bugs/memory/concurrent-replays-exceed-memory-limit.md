# Concurrent replays of earlier snapshots exceeded the memory limit

- **Found by** an independent tester of searches (a model). [The fix that overlaps replays](../searches/concurrent-earlier-snapshots-get-503.md) caused it.
- **Symptom.** 24 clients searched snapshots with a million tombstones, which the head had retired. After one search of a small snapshot, that took a node of 256 MiB to 363 MiB.
- **Cause.** A replay reserved the largest size so far, and nothing checked that estimate.
- **Fix.** A replay counts the objects that it loads. Only one replay of a table at a time may go beyond its reservation.
- **Cost.** These replays wait for each other, and their searches can get 503.
- **Test.** `replays_that_are_larger_than_all_earlier_ones_load_their_tombstones_one_at_a_time` in `vlake-catalog`.
