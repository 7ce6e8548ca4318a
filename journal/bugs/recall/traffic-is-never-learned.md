# Some traffic was never learned

**Found by** two independent testers (models).

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A node that six tables saturated refused 24% of the searches for good | Each table alone had to take a quarter of the cores | The sum counts, for each table that costs at least half as much as the costliest | `tables_that_overload_a_node_only_together_are_learned` |
| After 16 classes, no further traffic was learned | Nothing removed a class | A new class replaces the least recently used one. Live searches replace none that was used within 5 minutes | `new_traffic_replaces_the_least_recently_used_of_16_classes` |
| `calibrate` learned nothing from 1,000 queries of one kind | 2-means divided them along a leading direction, into parts that were each too small | Such parts form one class if they lie equally far from their results | `one_kind_of_traffic_is_learned_although_a_direction_divides_it` |

**Rejected.** Always falling back to the undivided group would merge two modalities, because their union is complete before either part.

**Cost.** Two kinds of queries that arrive together, and lie equally far from their results, now share one wider class.
