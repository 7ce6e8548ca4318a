# A new node could not notice the loss of the newest log entries for 216 s

**Found by** an independent reader of the known issues (a model).

**Symptom.** If the last entries were deleted, a node that started later answered from the entry before them, and reused their numbers. Only a marker shows such a loss, and it followed the last commit after 216 s.
A table with steady commits had a marker only from each GC round.

**Fix.** A second after a commit, its writer stores a *head marker* and deletes its previous one. The opening of a table, `verify` and a backup check those beside the other markers, in the same listing.

| Option | Verdict |
| --- | --- |
| Write the existing markers sooner | They stay for the retention. At a commit a second, each opening and each GC round would list 86,400 |
| Any prompt marker that every node trusts | A copy of a live table, in the order of its paths, would nearly always have a marker after its log's end, and be refused |
| One object that is overwritten | A late put sets it back, and each opening must read it |
| A marker before each acknowledgment | One more put in every write's path. A loss of both objects would still look like no commit |
| **The snapshot and a tag of the write token's metadata in the name** | No copy keeps that metadata, so it ignores the marker |

**Cost.** A busy table takes one lookup, one put and one deletion a second. Each node that has committed leaves one marker until it expires.

**What remains.** If the writer dies within that second and something then deletes the entry, the store equals one in which the write never happened. A node that has read the entry still notices.

**Test.** `new_node_notices_the_loss_of_an_entry_that_is_two_seconds_old`.
