# A table and an alias could share a name in a copied store

**Found by** a developer (a model), as a limit of [the reservations](../../table-names.md).

**Symptom.** A creation paused before its entry. Meanwhile `_aliases` was activated, and an alias took the name. Both calls succeeded. A paused drop likewise left an alias without a table.

**Cause.** While `_aliases` is inactive, it takes no reservation, so creations and drops went on without one.

**Fix.** Such a call writes its intent to an object, and then reads the activation again. A change of an alias lists those objects after it has found the log active, and settles them as it does reservations.
Each side writes before it reads, so one of them sees the other.

| Option | Verdict |
| --- | --- |
| Refuse creations and drops until `_aliases` is activated | Adds a step to each restore of a store, also of one that never had an alias |
| `activate _aliases` turns the objects into reservations | An alias can change between the activation and that step, or the node can die there |
| **Each change of an alias lists them** | Chosen |

**Cost.** Two listings in parallel for `set-alias`, and one for the drop of a table that the node has not resolved. In a copied store, a creation or a drop takes a put and a read more.

**Tests.** `paused_creation_in_a_copied_store_is_ordered_against_a_new_alias` and `paused_drop_in_a_copied_store_is_ordered_against_a_new_alias`.
