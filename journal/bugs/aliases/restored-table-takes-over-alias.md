# A restored table took over the alias of its name

**Found by** an independent tester (a model).

**Symptom.** The backup of a table `media` was copied into a store that had the alias `media`. Within 12 s, reads through the alias returned the copy's rows. After `activate`, appends went to the copy.

**Cause.** Any table that a node had opened hid an alias of its name, and a copy passes no check of names.

**Fix.** A node reads the aliases once for each table, before it trusts the table's name. An alias hides an inactive table, and `activate` refuses that table until the alias is deleted.

**Test.** `alias_hides_a_restored_table_of_its_name`.

**Rejected.** Trusting only active tables would make each search of a backup read the aliases.

**Cost.** A node's first call on a table reads the aliases. A search does that while it runs.
