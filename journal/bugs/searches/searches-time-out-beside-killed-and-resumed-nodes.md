# Cold searches timed out on a node that had just lost its peers (likely cause fixed)

**Found by** `guarantees_hold_under_faults_on_a_directory_with_fan_out` in CI, on eight cores of its own. The same code had passed the run before.

**Symptom.** Nodes 0, 1 and 3 resumed after a pause of 6 s. A second later node 1 was killed, and node 2 lost its incoming peer calls. Six searches on node 2 got 503 at their deadline.

**What the history shows.**

| Observation | What it rules out |
| --- | --- |
| Searches that began after node 2 had marked all peers unreachable still took 1 to 2.8 s | My first guess, a chain of waits for silent peers after a median that the pause had inflated |
| `exact` searches took 10 to 40 ms meanwhile, and writes 10 to 100 ms | A shortage of CPU, the admission queue, and a stalled store |
| The slow searches were in all three tables, and only used the index | One table's load, and the CPU share of costly searches, which needs 1,024 clusters |

**Likely cause.** What remains is the one step that only a cold index search takes: it waited until each section that it had read was written to the disk cache. All values share one directory,
whose lock a descheduled background thread or a wait for the file system's journal can hold. That is an inference: two further runs of the seed did not reproduce the failure.

**Fix.** A search waits at most 10 ms for its cache writes, which then go on within a budget (`cache/disk_writes.rs`). Never waiting would be simpler, but on a healthy disk a repeated search would
then race the write for its data. A late write holds the generation's model, so the eviction after a purge waits for it.

**Test.** `stalled_writes_delay_no_search_and_complete_within_the_budget`. The history check is unchanged.
